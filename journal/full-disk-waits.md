# Waits for disk space that remain

`FullDiskWaitTest` has the first two as expected failures. No fix was built for any of these; the options come from reading the code.

## A source that is far ahead fills the workers' own disks

The workers know that the source leads (`SourceWaits`), but only ingest nodes on the same disk read that.

| Option | Why not |
|---|---|
| The shard leaves the leading source in its logs, as it does a [leading producer](bug-unsealed-output-stops-at-half-disk.md) | Steps are applied in order. Those of the leading source precede the ones that release its rows, and need all of its rows |
| The workers report the lead, and the controllers defer that source's steps | It should work: the source then leads within itself, which the journals and shards already limit. It needs a field in the shard's status, and a rule for stages that await different sources |

**A lead.** With one batch of 2,000 rows for each second, which takes four fifths of a journal file, the same test left an ingest node 64,105 bytes, just under the sixteenth of the reserve that it requires.
The journal had 3.6 MiB of entries in 4.9 MiB of files. The cause was not isolated, and the test now sends eight smaller batches.

## A cycle that multiplies its records

[Feedback goes first](bug-cycle-at-full-journal.md), but a log is read in its order, so the cycle holds a whole generation of records. Admitting less input only helps until one record's descendants exceed the reserve.

## An archive with a journal of a few seconds

Space returns only after [a checkpoint, its upload, a restore point and a truncation](bug-restore-points-stop.md#truncation-never-ran-between-two-captures). Truncating earlier would lose what the latest restore point needs. It has no reproduction on the present code.
