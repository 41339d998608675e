# A callback that could not be aborted needed a second skip

**Case.** `unabortable-callback-needs-second-skip`, left open by [an earlier fix](bug-skip-of-equal-records.md).

**Symptom.** A fold got the ids 2, 3, ..., 3, 2, and blocked on the last. The skip took the first 2, and the shard stopped again.

**Cause.** Such a replica cannot count the equal records, so it skips the first, and moves the skip if a later one fails. A checkpoint between the two made the first skip final.

**Fix.** The marker outlives the decision. A replica whose checkpoint precedes the marker's point takes no scheduled checkpoint until about 5 s after it has reached that point.

**Rejected.** Running the equal records before that point could end the worker a second time for a single poison record, because a fold may have collected it earlier.

**Cost.** One later checkpoint after such a skip.

**Limit.** A replica without disk space or credit still takes its checkpoint, because it could otherwise wait forever. So does one at the barrier of a replacement.

**Test.** `UnorderedSkipTest.uncountedSkipMovesToTheFailingRecordAfterASlowReplay`.

**Still open.** A model-run review reproduced the limit for disk space: `uncountedSkipMovesToTheFailingRecordWithoutSpillSpace` is expected to fail. The disks shrink to 300 MiB during the replay, and the shard stops at the same id again.
With 100 MiB, which leave no room for a checkpoint, the skip moved. A lack of credit and the barrier were not tried.

**Closed later** by [another design](input-frontier.md).
