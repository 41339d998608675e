# One memory pool

## Problem

Rows and windows had separate limits. Checkpoint buffers, timers and the fixed cost of a window had none.

## Design

A pool only counts bytes. An owner asks for its excess at its own safe points, because an engine cannot evict while it holds slots, and a callback would have to cross event loops. The largest reservations shrink first.

A checkpoint is admitted by its child pool alone. Asking the root would let a full state cache starve checkpoints.

## Faults

| Case | Cause | Change |
|---|---|---|
| 400,000 windows with 128 MiB | 640 bytes for each window, also on disk | A table with many windows writes its partitions to disk and starts to coalesce. Sliding panes are split off again when they close. Coalescing always would cost every key a word |
| `count(distinct)` over 1.2 million long keys with 512 MiB | All lanes of a fold were applied without an eviction | An eviction after each batch |
| A restart with long strings | The restore shared up to 65,536 strings of any length | A limit in bytes |
| 48 shards with 160 MiB | Buffers for each shard | Checkpoints wait for their buffers, and sort batches shrink with the number of engines |

Postponed folds and the sort of input by window are deleted, since the state cache replaces both.

## What failed

- The span limit of coalesced ranges started at one millisecond, so about 350 hourly windows stayed separate. It now starts at the windows' spacing.
- With checkpoint admission alone, the 48 shards passed once and then failed, at a live heap of 158 MB. With the smaller batches they passed their one run. Both causes were guesses.
- A heap dump at 128 MB then showed 34 MiB of read-ahead against a reservation of 20: `RoutedReader` gives each stream at least 2 MiB, whatever its reader's window. That credit is now borrowed from a pool. Removing the floor was rejected: a plan of 60 components would give its one busy stream a few hundred KiB.

## Replacements on small heaps

A model-run test of 19 components on workers of 256 MiB, with resharding to 26 and 39 shards, ended workers with `OutOfMemoryError`. The pool was within its capacity in each of five heap dumps.

| Dump | Tables: reported, and found | Cause | Change |
|---|---|---|---|
| While restoring | 65 and about 140 MiB | Each restore on another thread could grow by 8 MiB before it reported | It reserves its allowance first, and stays on the event loop without one |
| After that change | 32 and about 75 MiB | The registry of output comparisons kept the last replica of each retired shard, with its tables | A replica leaves it, and a closed engine frees its pages |

The first cause was a guess that matched the numbers, and the second may explain part of the first dumps too. With both changes, the case passed its one run with two replacements and two corruptions.
In between, it hung on a third fault: a checkpoint listed the runs of a sliding aggregate's scratch tables, which compaction then deleted. Such stores now keep scratch names.

A later test ended workers of 128 MiB without a fault. Its dump had 57 MiB of pages and indexes against 33 reported: a table that had shrunk still used a few pages of each of its shared arrays.
Tables in a state pool below 256 MiB no longer share arrays. Larger pools can still retain some.

Tables are still measured after each slice instead of before it. The pool leaves 7/16 of the heap for that, and for about 45 MiB of classes, arenas and frames.
