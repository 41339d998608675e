# A restarted export moved shards to other partitions

**Case.** `kafka-export-moves-shard-after-partition-increase`, found by an independent, model-run test of the connectors.

**Symptom.** After a topic grew from one partition to four, the records of 73 of 100 keys lay in two partitions, without an order between them.

**Cause.** The partition was the shard's index modulo the partition count at each start.

**Fix.** The count is stored in the cursor topic, and is fixed once the topic has a record. It was first a header of the cursor, so a cursor that an operator wrote reset it; a model-run review found that. It now has its own key, which the error about a lost cursor names too.

**Rejected.** Refusing to start: the old mapping is still valid.

**Cost.** Added partitions stay unused. A cursor of an earlier release has no count, so its first start takes the present one.

**Test.** `KafkaExportTest.shardsKeepTheirPartitionWhenTheTopicGrows`.
