# An import deadlocked on a skewed backlog

**Case.** `kafka-import-deadlocks-on-skewed-backlog`, found by an independent, model-run test of the connectors.

**Symptom.** One partition covered an hour and another two days. Both stopped at the same offset, also after a restart.

**Cause.** Each round waited for the outcomes of all partitions. The one that was ahead in event time had no credit, and only the seals of the other could free it.

**Fix.** A round waits at most 1 s for a slice. A partition with an outstanding slice is paused, and the others go on. Its position and its dead letters are committed only once the slice has its outcomes.

**Rejected.** Never waiting: the Kafka consumer has one fetch in flight for each broker, so a fetch for only the idle partitions would delay the busy ones by `fetch.max.wait.ms`.

**Follow-up.** A partition that had no credit for 2 minutes still ended the command, by the timeout of its producer. The import now uses `withoutCreditTimeout` (`BackpressureTest.producerWithoutCreditTimeoutWaitsUntilItsLogIsTruncated`). Full journals then show only in `cluster status`.

**Test.** `ImportSchedulerTest.partitionWithoutCreditBlocksNoOtherAndCommitsNothing`.
