# After a poison decision, a replica without any state could only copy a peer

**Found by** the simulator (`--poison`, seed 8100011 at commit 0851d90f): neither a skip nor a corrected jar ended an alarm.

**Cause.** A replica that had not stopped at the record of a decision may have processed it, so it had to copy a peer's checkpoint. That also applied to one that stored nothing.
In the seed, the shard stopped at one record after another before its first checkpoint, and then one of the two stopped replicas was lost. The third replica and the replacement of the lost one waited
for a checkpoint. The only running replica could not write one, and the next decision needed two stopped replicas.

**Fix.** A replica without a checkpoint starts from the beginning if its outputs are written logs, or if its journal has no entry of its computed logs. It is then in the state of a stopped replica with an empty disk,
which has always done that. It remembers the number of decisions at that moment, because it stores entries before its first checkpoint and runs again after each failed callback.

**Open.** A replica that missed a decision and has a checkpoint or computed entries still needs a peer's checkpoint, as does one whose process restarts between its first entry and its first checkpoint.
If no peer has one and a second replica is down, the shard waits until that one returns or is replaced. Discarding those entries was rejected: they may be a vote for committed output.

**Cost.** A new replica of a shard with decisions replays untruncated input, like that of any other shard, until it finds a copy faster.

**Test.** `DecisionWithoutCheckpointTest`, whose `knownBugReplicaWithComputedEntriesWaitsForACheckpoint` is the expected failure for the open part.
