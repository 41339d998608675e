# Sorting a backfill by window does not bound its memory

Case: `backfill-exhausts-unordered-stages`. Found by an independent, model-run test of [the fix that added the sort](bug-unbounded-input-before-step.md).

## How it showed

200 hours of 20,000 cards, ordered by card, went to a threshold, a `distinct` with a count, and an aggregate. With `memory` 256MiB, a worker exited with `OutOfMemoryError`. The same rows in time order fit.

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

## Not tried

During a pass, treat each window as idle once its rows are applied. The rule for idle windows also protects the slot numbers that sliced tasks hold, so it must stay as it is during steps and cuts.

**Still open,** with an expected failure in `system-tests/known-bugs`.
