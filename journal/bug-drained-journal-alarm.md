# A drained node kept the cluster unhealthy

A model-run review suspected it, and a simulation confirmed it: a full ingest node still raised `journal_full` after all its segments had moved.

**Cause.** A node keeps moved entries until their log is truncated.

**Fix.** The leader ignores the report of a draining node that has no segment and no shard. Dropping the entries was not built: the journal would take them for truncated if the segment returned.

**Cost.** None.

**Test.** `UnreadSinkTest.drainedNodeRaisesNoAlarmForEntriesThatHaveMoved`.
