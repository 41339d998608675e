# An import skipped a deleted record that lacked its dead letter

**Case.** `kafka-import-drops-deleted-dead-letter`, found by an independent, model-run test of the connectors.

**Symptom.** An import ended between a slice's outcomes and its Kafka transaction, and Kafka then deleted the slice. The restarted import ran on, and an invalid record was neither saved nor a dead letter.

**Cause.** The start took every offset up to the producer's last sequence number for imported. That range includes refused and malformed records.

**Fix.** The import passes deleted offsets after the committed one only if an event is saved under each, by the new `Producer.isRangeSaved`. Otherwise it stops and names the offset to set.

**Rejected.** Stopping at every deleted offset would also stop an import that has lost nothing.

**Cost.** A deleted transaction marker or aborted record in that range looks like a malformed record, and also stops the import.

**Test.** `KafkaRetentionTest`.
