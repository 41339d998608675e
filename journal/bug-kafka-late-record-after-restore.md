# A restored import saved a record that it had found late

Found by an independent model-run test.

**Symptom.** A window's total was 60, and one late record of 1,000 was a dead letter. After a restore and a reset of the offsets, the total was 1,060.

**Cause.** An import seals after each slice, so lateness depends on how polls divide the partition. The replay read the record in one slice with its predecessors.

**Fix.** The dead-letter topic has the lost outcome. After an operator has set an offset, the import reads that topic and omits its own late records. The label holds their end, so a restart during the replay reads them again.
Several imports share the topic, so a dead letter now names its consumer group, and its value must be equal too.

**Rejected.** Deciding lateness for each record, whatever the slices: more records would be late in ordinary runs, and the votes on outliers use the clock. Trusting the origin alone: another import's dead letter would drop a valid record.

**Cost.** Such a start reads the whole dead-letter topic.

**What remains, by reading.** A late record counts if 0.4.0 wrote its dead letter, or Kafka has deleted that.

**Tests.** `KafkaRepeatedOffsetsTest.lateRecordIsNotSavedWhenItsOffsetIsImportedAgain`, `RepeatedOffsetsTest`.

## The opposite direction (open)

Another independent model-run test had 300 records that were 100 s out of order, and that their slices saved. In the replay three became dead letters, and three delivered totals shrank.
These options were compared by reading; none was built.

| Option | Why not |
|---|---|
| Refuse each record that is behind the lateness of its predecessors | All 300 would be dead letters in an ordinary run. The confirmed time also depends on the clock and on restarts, so a replay could still differ |
| Seal nothing until the replay has passed the lost offsets, or only behind their earliest remaining time | It is safe, and the likely fix. It needs the end of those offsets, which the operator's reset overwrites, so the import would have to go back by itself |
| The same, up to the end of the partition | After a long outage, the whole backlog would stay in open windows |

`KafkaRepeatedOffsetsTest.knownBugSavedRecordIsLateInAnotherSlice` expects the failure. It shows the cause without a restore, because a replay's slices are not repeatable.
