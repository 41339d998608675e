# What one call of an engine may add to the heap

## Problem

Seven kinds of valid input ended all three workers, again after each restart. Each time, one call of an engine loaded or created more state than the heap had: slices were bounded in rows, timers or hash ranges, or by a mean size.

## Invariant

Between two points at which it can evict, an engine adds at most one **slice** of state: an eighth of the pool, between 256 KiB and 4 MiB. If the disk has no space for the eviction, it returns to its worker within a slice, and the worker pauses it with an alarm.

| Work | Bound |
|---|---|
| Rows, partial aggregates, ended sessions | Before a chunk, `ChunkLimiter` assumes that each row loads the [largest stored partition](bug-large-stored-keys.md), and creates what its logic declares. Afterwards it evicts by the measured growth |
| Timers, visits of a window | The slice ends at its measured growth (`StateCache.isSliceFull`) |
| Rows while nothing can be evicted | They wait in `CallbackQueue`, which so far held only those of custom components |
| A restore | It [waits between slices](bug-restore-on-full-disk.md) |

`StateGrowthTest` checks this after every call, for six workloads with Pareto-distributed sizes, a hot key, restarts, and a disk that is full at random.

## Options

| Option | Assessment |
|---|---|
| Ask the pool before each allocation | Not built. An operator holds slots while it allocates, so it could neither evict nor wait after a refusal. A slice is the smallest unit that can |
| Load a chunk's partitions first, and end the chunk at the limit | Not built. It is exact, but searches twice for each new key, and only the logic knows the keys of most tables |
| Store the largest size in the checkpoint | Not built. The files of earlier releases would need the scan anyway |
| End a chunk of callbacks in the middle | Not built. Chunks of 32 rows need no second path through the callbacks |

## What the bound omits

- Pages that many hash tables take at once. The test first failed with steps of 5.2 MB: 300 windows of a sliding aggregate that grow together, or the lanes of one window. With 1,440 windows that is about 25 MB.
- The objects of up to 32 consecutive callbacks, if nothing has shown that they are large.
- A key's strings in a custom component, if its callbacks make them far longer than their records.
- The heap of a custom object beyond twice its encoding. [`CacheLimiter`](memory-pool.md) still corrects that.
- Objects of built-in aggregates that change in place, which still count by a sampled mean.
