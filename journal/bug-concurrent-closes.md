# Concurrent closes of spilled windows end all workers

Found by an independent, model-run test of the memory fixes. Partly open, as the case `many-shards-exhaust-small-heap`.

**Symptom.** After one seal of a backfill, all three workers ran out of heap: with 10 aggregates in 384 MiB, and with 12 shards of one aggregate in 160 MiB.

**Cause.** Each table had its own bounds for key ranges, for a window that is loaded whole, and for the resident part of a spilled window. Nothing bounded their sum.

**Fix.** A node's closes share the size of one range. No window is loaded whole beyond half the heap. A recent window that is partly on disk spills from 1/128 of the heap on, instead of 1/16.
The 10 aggregates then gave the right totals, in one run.

**Cost.** Each of n concurrent closes takes up to n times as many scans, and spills can be smaller. The time was not measured.

**Test.** `OversizedWindowTest.concurrentClosesShareTheMemoryLimit`.

## Twelve shards

They still ended all workers. Spilling recent windows from 5/16 of the heap on, once any buffer had spilled, did not change that.

**Causes,** from heap dumps and a trace of the budget:

| Cause | Fix |
|---|---|
| An engine reported its state only at the start of its next call, so several shards each loaded a window into the same free memory | It also reports at the end of a call |
| A close decoded all keys of a resident window to sort them. That alone ended one shard with 330,000 keys of 150 characters | `SlotSorter` merges runs of 4 MiB |
| Recent windows spilled only at their engine's second search beyond half the heap. Meanwhile each window tripled, at its division into lanes | They spill at once if other windows and unspillable rows take half the heap, and from then on at 5/16 |
| The resident part of a spilled window stayed for its whole close, and a spill kept its pages | It spills first, and the pages are freed |
| Each shard could hold the read-ahead that was meant for its whole stage | A node's shards of a stage divide it |

**Cost.** Under memory pressure, recent windows spill earlier. The close of a large window with string keys needs a merge. Neither was measured.

**Tests.** `LargePartitionCloseTest.shardsDoNotLoadWindowsIntoTheSameFreeMemory`, `LongKeyCloseTest`, `OversizedWindowTest.windowsOfManyShardsShareTheMemoryLimit`. The last two rows were checked only by the original case, together with the others.

## Still open

24 or 48 shards still end workers of 160 MiB. Each shard has buffers that the budget does not count: at least 2 MiB of read-ahead for each server of a feed, and about 0.5 MiB for a checkpoint in progress.
In one heap dump of 48 shards those took 43 MB, before any limit of the windows was reached.

**Failed attempt.** Letting waiting shards spill, and loading no window beyond 3/8 of the heap, did not save 24 shards, and was discarded.
