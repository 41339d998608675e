# An upgrade from 0.4.0 filled a disk below 2 GiB

Case `upgrade-on-short-disk-fills-it`, from an independent model-run test.

**Symptom.** Without input, each upgraded node filled its disk within seconds and exited, also at each further start.

**Cause.** [Small disks get files of 4 MiB](disk-claims.md), and 0.4.0 wrote 16 MiB. Compaction reused each inherited file for 4 MiB of records, and the journal counted it as 4 MiB.

**Fix.** A free file that is larger than the setting is deleted, and an inherited one counts with its records. That also covers a directory that moves to a smaller disk.
Truncating such a file at the start was rejected: its header may not be durable yet, and a power loss would then bring back its entries without the records that dropped them.

**Counting every file so stalled two cycles** of `WorkerBackpressureTest`, whose files of 32 KiB are much smaller than its records. The budget had never counted the excess of such a record, and that is so again.
So a cycle needs more than the reserve if its records exceed a file; [that wait](full-disk-waits.md) is open.

**Cost.** None on a disk of 2 GiB or more, apart from a new file after each record above 16 MiB.

**Test.** `FileJournalTest.reusesNoLargerFileOfAnEarlierStart`.
