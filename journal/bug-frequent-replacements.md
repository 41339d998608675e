# Many or frequent replacements

**Cases.** The audit found that a third replica did not return while replacements followed each other.

**Cause.** A switch needs two replicas. The third then discards its rebuild and starts one for the new version, so a rebuild that takes longer
than the time between two switches never ended.

**Fix.** The phase `COMPILING` lasts until every live replica can resume by itself. After `--timeout` it waits only while a rebuild advances.

**Cost.** A replacement that directly follows another, or a restart, begins later. No output pauses meanwhile.

**Test.** `ShardMoveTest.aReplacementWaitsUntilALiveReplicaIsRebuilt`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `topologies-fill-up`. Ids are indexes into the lists of one topology, and cursors,
subscriptions and retention samples refer to the logs of all versions. Forgetting a version needs a change to each of them, which was not attempted.
