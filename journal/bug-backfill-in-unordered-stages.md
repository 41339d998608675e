# Sorting a backfill by window does not bound its memory

Cases: `backfill-exhausts-unordered-stages`, `backfill-exhausts-ordered-stage`. Found by an independent, model-run test of [the fix that added the sort](bug-unbounded-input-before-step.md).

## How it showed

200 hours of 20,000 cards, ordered by card, went to a threshold, a `distinct` with a count, and an aggregate. With `memory` 256MiB, a worker exited with `OutOfMemoryError`. The same rows in time order fit. An ordered stage or a join, which cannot sort its input, failed alone.

## Causes

1. **The limits add up to the whole old generation.** A pass over the windows loads more bytes than its rows pay for, so the table counts as thrashing, and `WindowSpiller` spills nothing below twice the budget.
   Buffered rows may take the budget once more. With a budget of 62 MiB, the worker that exited counted 109 MiB of windows and 46 MiB of rows, and had 242 MiB of live data.
   The other 87 MiB were not measured by kind. By the code, they include the rows that a pass has released but still holds, and freed pages of a `SlotStore` array that another window uses.
2. **A pass with few rows for each window loads all windows.** One slice then spans all of them, and the engine spills only between batches. Also, a window is idle only after others have got half as many rows
   as it has partitions, and a load counts as no row. This needs only one stage. It was shown on a single engine, not on a cluster.

## Failed attempt

The attempt had three parts: all sort buffers shared a quarter of the budget, thrashing tables spilled during a sort, and each slice was applied window by window.
With a budget of 1 MiB and 10.5 MB in 100 windows, a pass of 300,000 rows then kept 1.4 MB in memory. But a following pass of 1,000 rows loaded all 10.5 MB, because no window became idle.
On a cluster, the case passed its only run, but live data still reached 190 of 249 MiB. The attempt was left out, because it leaves the second cause.

## Fix

- A spill is a hash table on disk, with buckets of about 64 partitions and a Bloom filter for each. A row loads only its own partition, which a bit then marks as removed.
  Whole windows are loaded only as far as rows pay for them. So windows that are in use can spill in any stage, and no input is reordered.
- Such windows spill only between batches and in the phases of a step that apply rows, where no sliced task holds slot numbers. A spill merges earlier ones of a similar size.
- That passed the ordered case, but a worker of the unordered one still ran out of memory, with 180 MB of `long` arrays. Released rows now count until their release ends,
  and a table that has spilled gives each page its own array. Live data then peaked at 184 MB in all. The two changes were not measured apart.

Rejected: applying a cut window by window and restoring the order of its output, because each cut would load all windows.

## Cost

A row of a spilled window reads the disk once for each spill of that window: the ordered case took 72 s in all for 4.8 million rows. Checkpoints copy spills as small blocks. No format changes.
The partitions that one batch reaches must still fit the heap, as must a window at its close.

## Test

`UnorderedBackfillTest`, `SpilledWindowRestoreTest.snapshotHasEachObjectOfAPartlyLoadedWindowOnce` and `WindowStateLimitTest.releasedRowsCountUntilTheyHaveBeenRead`. Both cases delivered their whole output on real processes.
