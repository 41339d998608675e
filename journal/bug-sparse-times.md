# After sparse events, each step scanned all open state

Case: `sparse-times-make-steps-scan-range`. Found by an independent, model-run test of the [coalescing of short windows](bug-timestamp-key.md), which caused it. No release had it.

## How it showed

A `distinct` by `[user_id, second]` got 1,020 events ten minutes apart, and then 6 million for 50 minutes of that period. With workers of 256 MiB, each seal of one more second took about 2 s: 36 of 300 windows were emitted 30 s after the last seal. In a second run, the workers ran out of heap before the first seal. That exhaustion was not diagnosed.

## Cause

The sparse events created ranges of hours. A full range took no values at its ends, but every value between them, so one range held all dense events. Each step closed a part of it, and therefore scanned all its spills.

## Fix

`RangeSplitter` divides a range of several windows at its median once it exceeds 8,192 partitions or 4 MiB, spills included. The limit in bytes covers few large partitions, such as the row lists of a join. A range of 2 MiB also counts as full; otherwise a large window would take each new neighbor, and each would be split off into its own table.

A split copies the slots that are in memory. It reads the spills, but loads and writes no partition: both parts refer to the same spill, and each marks the other's partitions as removed. So it also works on a full disk.

A split replaces a `WindowTable`, and a close in progress has its own list of those. Splits therefore run only where no close or visit is in progress: before a batch of rows, between the slices of a step that apply rows, before a settlement folds postponed rows, and after each restored block. Ranges affect no output and are not stored, so no format changes.

## Rejected

A split in the close would have to redistribute a range of any size on disk. Loading a range to split it needs heap just when there is none.

## Cost

A range that fills from within has each slot copied about twice, and each split reads its spills three times. Small partitions in time order cause no split. The effect on throughput was not measured.

The limit is for one range. A seal of some keys still scans each range that it closes in part.

## Test

`CoalescedWindowsTest` counts the keys that a close inspects and the slices of a step, for ascending, descending and scattered times, large partitions and a restore. It also compares the state, and a snapshot that is open during splits, with those of separate windows.

In the original case, all 300 windows are emitted 0.1 s after the last seal.
