# An export without its cursor repeated records

**Case.** `kafka-export-duplicates-without-cursor-topic`, from an independent, model-run test of suspected losses. A review of the code added that nothing checked the cursor topic's `cleanup.policy`, and a test that a compacted target failed without naming the cause.

**Symptom.** After the cursor topic was deleted, a restart wrote 100 records again, without a message.

**Cause.** A missing cursor was taken for a first start, which begins at the subscription's commit. That commit is asynchronous and may lag.

**Fix.** Each start stores its cursor in Kafka and then commits it to the subscription, before any record. A commit without a cursor, for a topic that has records, therefore proves a lost cursor, and the command stops. The error names the committed cursor, which an operator can store. Both topics' `cleanup.policy` is checked at the start, and a failed transaction reports its root cause.

**Rejected.** Advising to delete the subscription: that also releases the records that are not yet exported. Checking for a commit without the synchronous first one: the controllers may be down from the first record on.

**Cost.** One transaction and one commit at each start. A cursor topic that was created by hand with another policy must be altered.

**Tests.** `KafkaExportTest.stopsWithoutItsCursorUntilTheNamedOneIsStored`, `.namesAnUnsuitableCleanupPolicy`.
