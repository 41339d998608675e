# A restarted import skipped records

**Cases.** `kafka-import-skips-after-restore` and `kafka-import-skips-deleted-records-of-added-partition`, found by an independent, model-run test of the connectors.

**Symptom.** After a restore of the cluster, the 100 records since the backup were never saved. Nor did the import report the deleted records of a partition that was added while it was down.

**Cause.** The start trusted what it had not checked. A committed offset above the last saved sequence number could follow dead letters or lost events. A partition without an offset counted as a first start.

**Fix.** Each offset's metadata holds the producer's last sequence number. If a producer is behind it, the command stops before it sends anything, and names the offsets to reset. Only a group without any offset may start after offset 0.

The errors that advise a new `--producer-prefix` now also say to remove the old producers, which never time out and would keep every window open. The command cannot do that itself: a producer's credential may not, and another Kafka cluster may still feed those names.

**Rejected.** Always resuming after the last saved number writes dead letters twice.

**Cost.** A restore needs a reset of the offsets.

**Offsets without that number.** Those of earlier releases were at first accepted unchecked. Every well-formed record uses its sequence number, even if it is refused. So the start now reads the records between the producer's last number and such an offset, and stops if one is well-formed. 0.1.0 wrote no metadata, like Kafka's tools, so an operator can no longer skip well-formed records by setting an offset. Records that Kafka has deleted cannot be checked.

**Tests.** `KafkaTest.stopsIfTheClusterLacksRecordsBeforeTheCommittedOffset`, `.stopsIfAnAddedPartitionHasLostRecords`, `.checksAnOffsetOfAnEarlierReleaseAgainstTheRecordsBeforeIt`.

**A regression of that check.** An independent, model-run test found that a dead letter which a later definition accepts looked like a lost record (`kafka-import-stops-after-upgrade-behind-dead-letter`). Before it stops, the start now reads the origins in the dead-letter topic, once and into memory. If Kafka has deleted such a dead letter but not its record, the import still stops, and the advised reset imports that record.
