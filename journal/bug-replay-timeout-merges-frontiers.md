# An outage of an input left a waiting poison record without a remedy

**Case.** `unavailable-input-blocks-skip`. A model-run test reproduced the limit of [an earlier fix](bug-waiting-poison-record.md).

**Symptom.** A poison query waited for its seal. The workers restarted while the nodes of its log were down for more than 30 s. All replicas then stopped with "has processed it before".

**Cause.** `InputLimit` gave up the replay after 30 s and applied the seal. The stored frontier then merged that step with the query of the earlier run.

**Fix.** In a stage with a custom component whose records can wait, the timeout does not run while two nodes of a needed log are down.

**Rejected.** Without any timeout, a shard would wait forever for entries that a restore has lost. Comparing the committed output instead fails too: a replica that stops at the query lacks the delivered answer to a later one.

**Cost.** After a restart during such an outage, that stage's other inputs wait until the nodes return.

**Still open.** The frontiers are merged if the nodes are live but unreachable for 30 s, after 5 s without credit, and during a replacement's switch. `queryIsSkippableAfterALongPartitionFromItsLog` is expected to fail.

**Test.** `WaitingPoisonRecordTest.queryIsSkippableAfterALongOutageOfItsLog`. The first attempt passed it, but failed on real processes: it counted live nodes, and those included the targets of the log's repair.

**Closed later** by [another design](input-frontier.md).
