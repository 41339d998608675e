# A restored import saved a record that it had found late

Found by an independent model-run test.

**Symptom.** A window's total was 60, and one late record of 1,000 was a dead letter. After a restore and a reset of the offsets, the total was 1,060.

**Cause.** An import seals after each slice, so lateness depends on how polls divide the partition. The replay read the record in one slice with its predecessors.

**Fix.** The dead-letter topic has the lost outcome. After an operator has set an offset, the import reads that topic and omits its own late records. The label holds their end, so a restart during the replay reads them again.
Several imports share the topic, so a dead letter now names its consumer group, and its value must be equal too.

**Rejected.** Deciding lateness for each record, whatever the slices: more records would be late in ordinary runs, and the votes on outliers use the clock. Trusting the origin alone: another import's dead letter would drop a valid record.

**Cost.** Such a start reads the whole dead-letter topic.

**Tests.** `KafkaRepeatedOffsetsTest.lateRecordIsNotSavedWhenItsOffsetIsImportedAgain`, `RepeatedOffsetsTest`.

## Dead letters that the replay did not see

Both were leads from reading the fix, and were then reproduced with real processes.

| Case | Cause | Fix |
|---|---|---|
| 0.4.0 had written the dead letter | It names no group | Its reason names the source. It counts unless Kafka lists the group of another import of that topic into a source of that name, as of a second cluster |
| Another import has an open transaction in the topic | The end of a `read_committed` consumer precedes that transaction, and so all later dead letters | The start reads up to the uncommitted end, which waits for the transaction |

**What remains.** A late record is saved if Kafka has deleted its dead letter, or if that is of 0.4.0 and two such groups exist. Nothing then tells which cluster refused it, and omitting a valid record would be worse.

**Tests.** The other three tests of `KafkaRepeatedOffsetsTest` whose names start with `lateRecord`.

## The opposite direction

Another independent model-run test had 300 records that were 100 s out of order, and that their slices saved. In the replay three became dead letters, and three delivered totals shrank.

| Option | Result |
|---|---|
| Refuse each record that is behind the lateness of its predecessors | All 300 would be dead letters in an ordinary run. The confirmed time also depends on the clock and on restarts, so a replay could still differ |
| Seal nothing until the replay has passed the lost offsets | A restore to an old point would keep hours in open windows. If those fill the disk, the replay never ends |
| Treat everything up to the partition's end as lost, whenever an operator has set the offset | It stores nothing. But it would also read a whole topic twice at a first start, and one ancient record would hold all its windows |
| **Seal only behind the earliest remaining time of the lost offsets** | Chosen |

The operator's reset overwrites the end of the lost offsets. So the start that detects the loss stores it first, in the consumer group `GROUP:replay` (`OffsetStore`).
The next start reads the event times up to there (`ReplayScanner`), and its labels carry the end through restarts. Together with the dead letters, each lost record gets its first outcome.

**Wrong guess: a margin for uncommitted slices can simply extend the lost offsets.** Late records that arrived during the outage then held the seal back, and would have entered windows that the lost history had delivered. A slice now ends at the committed offset and seals there, and the margin limits only later seals.

**Cost.** The lost records are parsed twice, the first time on one thread and before any is sent. Records within the margin are late only if they are behind the seal at the committed offset.

**What remains.** No end is stored if the operator sets the offsets without the start that names them, or if an ACL denies the second group, which gives a warning. Nor is there such a start if only records after the last commit were lost. The lost seal itself is not stored, so a record from after the last commit can still enter a window that was delivered.

**Tests.** `KafkaImportRestoreTest`, on a real restore, `ReplayTimesTest` and `RepeatedOffsetsTest`.

## An invalid record was saved in the replay

An independent model-run test of that fix restored to a point before a replacement had widened a bound. The replay saved a dead letter beside the copy that the operator had sent again, and a total of 559 became 1,059.

**Cause.** Only late dead letters were omitted. The others were validated again, by the latest definition.

**Fix.** Below the stored end of the lost offsets, the import omits its invalid dead letters too.

**Rejected: omitting them after every reset.** An operator who has corrected a wrong `path` can reset the offsets to import a topic of dead letters. That must keep working, and a later restore must not drop what it has saved. So such a start stores the end of those dead letters in `GROUP:revalidated`, and none below it is trusted.

**What remains.** A replay uses one definition for all records. A saved record can be refused or read differently if the lost deployments are repeated only afterwards, or have changed a `path` or a unit. Invalid dead letters of 0.4.0 name neither a group nor a source, and are validated again.

**Tests.** The two tests of `KafkaRepeatedOffsetsTest` whose names start with `invalidRecord`.
