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
An eviction now gives the used pages of such arrays their own, and the estimate counts spare pages, indexes, flags and timer queues.

## What still exhausted small heaps

Each row is one kind of pipeline on real workers, with a heap dump at the exit or at the fullest collection.

| Input | Found | Change |
|---|---|---|
| One seal releases 250,000 keys to nine components, 128 MiB | Where sorted runs began to overlap, a slice of the merge took 6,144 rows of each. Every buffer kept sort arrays of its own | A slice is at most twice its target, lanes are bounded by the budget, and a thread has one sorter. Tables evict after each part of a slice |
| Custom objects, 256 MiB | 10 MiB of freed pages, held by an operator's last `Slots` through an outgrown page table | Outgrown page tables stay current |
| 200,000 `TreeMap`s, 160 MiB | Each took ten times its estimate, which is twice its encoding. All three replicas exited | The measured heap limits the cache; see below |
| 4,000 objects of 128 KiB, 160 MiB | A batch reached all of its partitions before any eviction | Chunks shrink with the mean partition, and tables evict after 4 MiB |
| A sliding window of 4 million string keys, 256 MiB | 220 MiB of keys, collected to be sorted | They are sorted in a temporary store if the table has runs |

Reserving every allocation beforehand was the plan, and cannot work for the third row: only the collector knows the size of an object graph, and of what custom code keeps in its fields.
So the pool stays an estimate that is updated after bounded steps, and `CacheLimiter` corrects it. These options were reasoned about, not built:

| Option | Assessment |
|---|---|
| Measure objects by reflection | It needs the JDK's packages opened, and misses everything that is not in a slot |
| Reserve the difference between the live heap and the pool | If the estimate is wrong by a factor, that evicts the whole cache, which then regrows to the same point |
| Lower the cache's capacity by the excess, at most by half, and raise it by 1% a second | Chosen. The young generation is the margin until the listener has run |

With that, the cache's share rose from 7/16 to 47% of the heap, and the workers of one process divide the fixed margins.

Under a backlog, a worker of 256 MiB has 32 MiB of read-ahead and up to 64 MiB of rows, and its cache yields to them. Eight stateful components then left 162 to 181 MiB live,
and collections took a fifth of the CPU time. The groups of a sliding aggregate whose seals close only some keys are still indexed in the heap.

Six components with 16 shards each, on three workers of 256 MiB, still ended a worker under a backlog of 180-byte rows. Its heap had 94 to 128 MiB of chunks against 48 reserved: a stream gets one
chunk whatever its window is, and each shard of a lookup table reads whole entries of 750 KB from three servers. Smaller buffers for those tables, and a limit of waiting rows that shrinks with the cache, were kept.
The case failed with them too. Limiting a span to its reader's window lowered the entries only from 45 to 36 MiB, and was dropped. [Scratch files](input-buffer.md) later bounded them.

Keys of 100,000 characters ended no worker at 5 GB of state, but the bounds of their files took 58 MiB.

## Checkpoint buffers

Shards that were due at every tick could take all buffers before another had its turn. `CheckpointPermits` keeps buffers free for the oldest requests. That is at most half of them, because a request can belong to a stalled step.
