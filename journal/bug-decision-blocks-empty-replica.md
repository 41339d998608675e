# After a poison decision, a replica without any state could only copy a peer

**Found by** the simulator (`--poison`, seed 8100011 at commit 0851d90f): neither a skip nor a corrected jar ended an alarm.

**Cause.** A replica that had not stopped at the record of a decision may have processed it, so it had to copy a peer's checkpoint. That also applied to one that stored nothing.
In the seed, the shard stopped at one record after another before its first checkpoint, and then one of the two stopped replicas was lost. The third replica and the replacement of the lost one waited
for a checkpoint. The only running replica could not write one, and the next decision needed two stopped replicas.

**Fix.** A replica without a checkpoint starts from the beginning if its outputs are written logs, or if its journal has no entry of its computed logs. It is then in the state of a stopped replica with an empty disk,
which has always done that. It remembers the number of decisions at that moment, because it stores entries before its first checkpoint and runs again after each failed callback.

**Replicas with earlier output.** A replica that had missed a decision still needed a peer's checkpoint if it had its own, or any computed entry. Nothing told it whether those entries preceded the record, and they may be a vote for committed output.
A skip now stores where the stopped replicas' logs ended. A replica whose journal ends no later deletes its checkpoint and starts from the beginning, if the input is retained. It stores the number of decisions that its output agrees with, for its next start.

**Rejected.** Replaying on trial, and copying a checkpoint at the first differing entry: void entries beyond the replay would count as possible votes, and after a restart the difference would stop the replica as not deterministic.

**What remains.** A replica that has stored output beyond the record (`knownBugReplicaThatHasProcessedTheSkippedRecordWaitsForACheckpoint`), or, by reading, has missed a corrected jar and has any computed entry, needs a peer's checkpoint. So does one at feature level 4.

**Cost.** A new replica of a shard with decisions replays untruncated input, like that of any other shard, until it finds a copy faster.

**Test.** `DecisionWithoutCheckpointTest`. Its first reproduction of the second case dropped the requests for manifests. That was no shard without checkpoints: the peers had them, and the input was truncated, so waiting was right.
It now drops the stopped replicas' votes, and its three cases fail without the fix.
