# An oversized record stopped an export without `DescribeConfigs`

**Case.** A limit that the manual listed; it had no script.

**Symptom.** Every start failed at the same record, with a message about an error state of the producer.

**Cause.** The export diverts records by the topic's `max.message.bytes`, which it could not read.

**Fix.** If Kafka refuses a transaction for a record's size, its largest value is too large. The export lowers its limit below that value and resumes from the stored cursor. Batches also stay within a known limit, and have Kafka's default size otherwise, so that many small records do not exceed it together.

**Rejected.** Bisecting the limit would divert records that fit.

**Cost.** One aborted transaction for each new smallest oversized record, after each start.

**Test.** `KafkaExportTest.divertsOversizedRecordsWithoutPermissionToReadTheLimit`.
