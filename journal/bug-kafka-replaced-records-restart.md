# A restarted import skipped records that Kafka had replaced

**Case.** `kafka-import-restart-skips-replaced-records`, from an independent, model-run test of the clients and connectors.

**Symptom.** Kafka lost three imported records with their offset commit, and others took those offsets, one of them invalid. The import stopped correctly once. Its next start ran on, and the two valid records were neither saved nor dead letters.

**Cause.** One slice held both the retries and thousands of new records. The start that found the conflict still saved those, which merged the single checksums of the replaced offsets into a range. With one invalid retry, that range could not be compared, and immutable input then counts as saved.

**Fix.** A slice ends after its last retry. No new record is saved until every retry has its outcome, so each start finds the same conflict.

**Rejected.** Treating each range with missing records as a conflict: compaction removes records too.

**Cost.** One more slice for each partition at a restart.

**Test.** `ImportSchedulerTest.newRecordsWaitForTheOutcomesOfRetries`.
