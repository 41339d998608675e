# One corrupt spill file stopped a replaced shard for good

`ReplacementSimulationTest` found it after a change of timing. Two replicas reached the barrier, one of them with a damaged spill file. The third copied that
one's checkpoint. Both then waited for a checkpoint of the new version, which the intact replica never had.

**Cause.** A checkpoint takes effect only when its output is committed, which needs a second replica.

**Fix.** A replica begins a checkpoint of its inherited state before any output, so that one needs no vote. Discarding the inherited checkpoints and
downloading them again was rejected: a replica does not know which of several is corrupt, and might delete the last intact copy.

**Cost.** The first checkpoint of a new version runs at once, not some seconds later. Its effect on the pause of a replacement was not measured.

**Test.** `ShardMoveTest.aReplicaCheckpointsItsInheritedStateWithoutAVote`. The simulation then happened to inject no fault at any of its few cancellations, which
its coverage check requires, so it now attempts one at each.
