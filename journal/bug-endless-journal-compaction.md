# A full journal was compacted without end, and outgrew its disk

**Found by** `FullDiskWaitTest` with batches of four fifths of a journal file: an ingest node had less than a sixteenth of its reserve left.

**Symptom.** Without any input, the journal wrote 18 MB a second, and its files grew from 4.2 to 5.2 MB for 3.7 MB of entries.

**Cause.** There were two.

- The 4 KiB of headers in each file counted as garbage, which no copy frees. A journal without headroom compacts while its garbage exceeds two files. That always held beyond 16 files in a simulation, and beyond about 8,000 files (127 GiB) with the default size.
- Compaction reuses files, and each keeps the size of its largest contents. Entries that fill most of a file, in different sizes, so grow all files toward the full size. Compaction checks no space.

**Fix.** Headers are no garbage. While the disk has less than the reserve free, a file is truncated to its records when the next one starts.

**Wrong guess.** That the admission of an entry ignores its size. It does, but that overshoots by one entry only.

**Cost.** One `statfs` for each file.

**Test.** `FullJournalCompactionTest`; both cases failed before.
