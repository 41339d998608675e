# A restarted replica waited for entries that would never be committed

An independent, model-run test saw `consume` exit with 3 and no alarm, in a variant of `stack-overflow-diverges` (N10). [That cause of divergence](bug-stack-overflow.md) is gone. The fault below was found by reading, and was not reproduced on real processes.

**Cause.** After a start, a replica tells no reader where a log ends until it has committed what each peer had stored. It kept each peer's first report. If that peer later stopped, or discarded the output of a skipped record, the wait lasted until the log had grown that far.

**Fix.** It keeps the least report. Any vote after the start is as valid a bound as the first.

**Limit.** A component that is not deterministic may emit fewer entries in a replay than its own replica had stored. Its alarm then comes only with the next entry. That is outside the fault model.

**Test.** `PeerVotesTest`.
