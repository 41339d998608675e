# Taking the disk off the event loop

## Problem

With [sorted runs](state-store.md), eviction and compaction were 65% of a worker's samples, all on its one event loop. A read from the device blocked every shard of the node.
Only ascending ids had been measured, and those skip the search.

## Decisions

Rejected options were reasoned about, not built, unless they have a number.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a task return its result? | The owner polls. A task reads immutable files, holds references to them, and writes a scratch file | Callbacks that change the store. A restore uses it from another thread, and a closed replica would get them |
| What if the owner needs an unfinished result, as for a manifest or a scan? | It runs the task itself, or waits for it if it has started | Only waiting, which deadlocks in the simulator, where the executor is the event loop |
| Where are evicted entries until their run exists? | In their batch, under a hash table that the first lookup builds | In their slots, which needs a second pass of the eviction |
| How do merges yield to steps? | One thread for each node, whose tasks the scheduler's background class starts. Beyond 18 runs the shard pauses instead of the loop | A lower thread priority. A starved thread delays each safepoint of the process |
| What does a prefetch return? | Nothing. It warms the page cache, and the lookup is repeated. So it can change no result | The values, which a write in between would outdate |
| When is it used? | After a sample has found a page uncached, until 2,048 in a row were cached | Always, which doubles the lookups of the usual, cached case |
| Where do rows wait? | In one queue before the operators, which the engine's callers already drain | At the engine's entrance: sorted rows wait for a seal, and their pages would be gone. In a coroutine: other engines spill this one's buffers meanwhile |
| How is a partition evicted? | In place, by a clock of two bits. A key starts as idle, and earns its stay by a second access | Rebuilding a lane, which copies two partitions for each evicted one. It remains for a cache that must shrink |
| How does a seal of a key range find stored keys? | A temporary store by seal key, built after three scans | Checkpointing that index, which doubles what a peer copies |
| How does a split count its keys? | 1,024 counts by hash for each large window, and a scan of the two buckets at its ends | An estimate: a count of 0 turns lookups off, so an error gives a wrong answer |

## Measurements

`StoredStateBenchmark` runs one engine on a real disk. These are single runs on a shared machine at a load average of 25 to 40, in CPU ns for each row, on the engine's thread and on all.

| Change | `history`: 30M keys, 48 MiB | Misses | `random`: new 64-bit keys, 80 MiB |
|---|---|---|---|
| Before | 661, 683 | 17.8% | 1,413, 1,469 |
| Background threads, and an interpolated index search | 469, 581 | 17.8% | 1,075, 1,803 |
| The clock, in place | 467, 566 | 15.5% | |
| The same, over twice as many rows | 424, 530 | 12.5% | |
| Blocks of 256 bytes instead of 512 | 336, 407 | 12.5% | |
| Keys sorted by hash before the filters; 15M keys instead of 20M | | | 879, 1,578 |

Threads shorten the loop's share and save no CPU. The guess that TLB misses dominate a lookup was not confirmed: writes of 2 MiB gave huge pages, and 383, 500 with blocks of 512 bytes but 349, 429 with 256. That was dropped.

A restart read the stored version of each partition in the snapshot, only to learn whether it had one. With 50M keys it took 50 s, against 16 s before runs existed. A block now has that bit.

## On a cluster

`bench --workload history --workers 9 --no-share-processes` at 2M events/s, on an idle machine of 32 cores, once each:

| Cards | `memory` | Warm-up | Result |
|---|---|---|---|
| 100M | 10GiB | 70 s | Verified. 5.6 server cores, 4.4 of them on workers; output p99 139 ms |
| 100M | 384MiB | 80 s | **Not sustained.** The cards' stage needed 44 s after the load to end its backlog, and the run was ended while it verified. Old generations were up to 93% full |
| 10M | 384MiB | 14 s | Verified. A killed worker voted again after 11.4 s |

The miss is the workload's first phase, in which every event has a new card. Its two components have a table each, so a worker stores 1.3 million new keys a second, and one event loop manages about one million.
In a profile of that phase on a loaded machine, the loop had 52% of a worker's samples, of which 19 points were filter tests and 7 eviction. Merges had 29%, and sorting and writing 9%.
One table for built-ins with the same key and order, as custom components have, [halved that](state-targets.md).
At that time, `bench` timed only the merchants' sinks, so the latencies above omit the cards' stage.

## What failed

- Evicting in place exposed a fault of the lanes. The first pages of a window hold slots of all lanes, and rebuilding one lane freed such a page while the free lists of others led into it.
  All three replicas of a run with 50M cards stopped within two minutes. No unit test had found it, and four attempts at one passed without the fix.
- Evicting exactly a third of a lane, instead of all idle keys as well, let 100 small shards exceed their bound.
