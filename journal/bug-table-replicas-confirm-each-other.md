# Table replicas that lagged together confirmed each other

Found by an independent, model-run test. Case: `paused-table-replicas-confirm-each-other`.

**Symptom.** After all three replicas were paused, they answered null for a record that a consumer had received up to 7.8 s before. Replicas that were cut off from the sink together had no bound at all.

**Cause.** A replica was fresh once it had reached a peer's position, and queried the ends of the logs only while no peer confirmed it.

**Fix.** Only the logs confirm a replica. It queries their ends every 160 ms, and answers while it has reached ends that it asked for less than a second ago. The probes between peers are gone. A replica of 0.4.0 gets no reply to its probe, and then queries the logs itself.

**Rejected.** A peer could pass on the age of its own observation. That needs a new message, and helps only a replica that is cut off from logs that get no record.

**Cost.** One query of the logs' replicas in place of two probes. A table now refuses while one of its sink's logs lacks a quorum, and if a replacement takes more than a second to write its checkpoints.

**Test.** `LookupScenario` pauses, cuts off or delays all replicas of a shard together, and every answer must have what a consumer had read a second before the call. Without the fix, 18 of the 40 seeds of `LookupSimulationTest` fail.

## A poison record then stopped all lookups

An independent test of this fix found it. A replica that has stopped reports no end of its log, so one stopped shard kept every table replica from being fresh, for all keys and until an operator acted.

A stopped replica's committed and stored offsets are as valid as a running one's, so it now reports them in a field of their own, which only tables use. Reporting them to all readers was rejected:
`consume` and the recovery of votes wait on purpose while a shard is stopped. The field exists from feature level 5, so during a rolling upgrade such a table still refuses.
The test is `PoisonChangeTest.tableAnswersWhileAShardOfItsSinkIsStopped`.
