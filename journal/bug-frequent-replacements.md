# Many or frequent replacements

**Cases.** The audit found that a third replica did not return while replacements followed each other.

**Cause.** A switch needs two replicas. The third then discards its rebuild and starts one for the new version, so a rebuild that takes longer
than the time between two switches never ended.

**Fix.** The phase `COMPILING` lasts until every live replica can resume by itself. After `--timeout` it waits only while a rebuild advances.

**Cost.** A replacement that directly follows another, or a restart, begins later. No output pauses meanwhile.

**Test.** `ShardMoveTest.aReplacementWaitsUntilALiveReplicaIsRebuilt`.

The [limit on all versions' topologies](bug-topologies-fill-up.md) had another cause.
