# Damage to state files that nobody read stayed undetected

Known since [the state store](state-store.md) was built, and listed as a bug by an independent model-run review of promise 25.

**Symptom.** One worker's runs, state file or manifest were damaged while its shard was idle. When its peers then failed, the shard stopped for good.

**Cause.** Only journals were scrubbed.

**Fix.** `CheckpointScrubber` reads the files of one checkpoint after another, at 3 MiB/s for the whole worker, with ten minutes between passes. A wrong checksum takes the path of a peer's report, which verifies the checkpoint again and replaces it.
A file that has left the checkpoint is skipped, so a pass does not follow a busy shard. It reads through the page cache, as the journal's scrubber does.

**Cost.** Those reads, on the event loop.

**Test.** `StoredStateFaultTest.filesThatNobodyReadsAreRepaired`.

## Open: a controller's files

An independent model-run test flipped bytes in a running controller's Raft log, snapshot, `identity` and `replica-votes`. Ten minutes later they were unchanged, and the node was `live`.
Only a start reads them. No loss was shown, but damage can accumulate on two controllers, which is outside the fault model. No fix was attempted.
`running-controller-keeps-damaged-log` shows it for the log.
