# Deleted files filled the disk, and a step then filled the heap

**Symptom.** A custom component put random keys of 64 characters into 16 map slots, on three workers of 256 MiB. After 12 minutes each had 2 GiB of runs, but also 12 to 15 GB in deleted files, and over 2,000 threads.
The disk filled. The workers then stopped the shard and blamed a record: `filled more than half of the free heap (0 MiB)`.

## The deleted files

**Cause.** A large file is [truncated in steps with pauses](replacement.md), so that discarding its blocks does not delay the journals' syncs. That was built for a few checkpoints, and its queue had no bound.
Each random insertion rewrites a page of 2 KiB, so merges deleted files faster than one paced thread freed them on a busy disk.

**Fix.** Beyond 32 waiting files, 1 GiB or an eighth of the free space, a file is closed at once, on another thread. Syncs may then stall for its discard. Slowing the merges down instead was rejected: the shard would pause for them.

**Test.** `FileDiskTest.deletedFilesBeyondABacklogAreFreedAtOnce`. A later run of 14 million keys was verified, and no sample of its first worker had more than 32 deleted files.

## The step

**Cause.** A shard that could not evict stopped reading, but always finished a step, because closing windows frees memory. A step that releases buffered rows by prefix adds state instead, without a bound.

**Fix.** Such a step pauses with the disk alarm once its state has grown by a share of 1/16 of the cache, and at least 1 MiB. Pausing every step was rejected, because it would stop those that free memory.

**Test.** `StoredStateFaultTest.fullDiskPausesAStepThatAddsState`. The state took 7.3 MB before, with a budget of 128 KiB, and takes at most 2.3 MB now.
