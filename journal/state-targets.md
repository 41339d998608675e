# A hundred million cards in small heaps

## Problem

`history` gives each of 100 million cards a profile and a limit. At 2M events/s it did not keep up in heaps of 384 MiB, and `bench` hid that, because it timed only the merchants' sinks.
It now reports the cards' sinks separately: they can have under 1% of the records, so one percentile for all sinks would still hide them.

## One table for built-ins with equal key

A miss costs about 3 µs, and its profile is flat. Of a worker's samples, reading had 32% (blocks 13, filters 8, indexes 7), merges 9, eviction 8 and writing 3, and no method had more than 9%, which were cache and TLB misses on mapped pages.
So no local change would halve it. But both components paid it for the same card.

Both runs are on an idle machine of 32 cores, with a profiler, once each, and verified:

    bin/sealflow bench --workload history --cards 100000000 --workers 9 --setting memory=300MiB --warm-up 115 --duration 30

| | A table each | One table |
|---|---|---|
| Sustained | No: the cards were 71 s late | Yes, with a p99 of 0.92 s while the last of the first phase's backlog drained |
| Server cores | 14.4 | 7.8 |
| State of a replica, if all is in the heap | Over 7.7 GiB | 5.5 GiB |
| The same on disk | 4.3 GiB before all cards had arrived | 3.8 GiB |

The cost is in replacements, because a table whose fields change is rewritten during the switch.

| Option | Assessment |
|---|---|
| Share whenever key and sort are equal, as custom components do | Adding a rule, or editing a threshold's constant, would rewrite every card. An edit gives records versions, which ends a shared sort and then started a speculation |
| A format number in each stored value, converted when it is read | No replacement would rewrite anything. Not built: conversions must compose across several replacements and merges of shards |
| Share by feed and key, among components that were deployed together | Chosen. An addition and an edited condition link the files. A removal, a reset or a changed field still rewrites the whole table |

Three shards have too little headroom for the first phase, in which every event has a new card. On a loaded machine, its backlog was still 12 s after 125 s. Five shards had none.

## A killed worker copied all of its state

With 10 million cards, both kills of a run ended in a download, although the worker was back after 3 s. A replica that is down held no truncation back, its peers had checkpointed meanwhile, and replicas share no files.
A checkpoint of 256 MiB or more now holds truncation for 60 s. Holding it for every shard was rejected, because a small checkpoint is copied faster than its input is replayed, and a full journal would wait for no gain.

Afterwards, with 100 million cards on 15 workers of 256 MiB, two killed workers reopened the cards' files. They had three replicas again after 10.9 and 14.2 s, on a machine with a load average of 30 to 40.

Two erased workers copied their 0.8 GB in 4.7 and 3.8 s, where `dd` with a sync wrote 281 MB/s. In another run, 0.5 GB took 5.3 s. The receiver's event loop was then idle for two thirds of the time, and its JVM mostly compiled.
The likely limit is the window of 2 MiB, which a source serves only between its steps. A larger one was not tried.

## The cost of the disk

That run took 8.2 server cores, including its four faults. The same 15 workers with 3 GiB each and no fault took 6.5, at a load average of 20 to 55. So state of 4.4 times the heaps keeps 79% of the events per CPU-second, by one pair of runs.
An earlier attempt ran two such baselines side by side on the idle machine. Both stalled for seconds, for a cause that was not found, and neither counts.

No run has limited the page cache.

## Ten times the heaps

`--workers 12 --setting memory=140MiB` was verified and not sustained: the cards were 63 s late. The load average was 80, so that figure says little, but the cause does not depend on it.
The cache held 151 MiB of cards, and the 3 million active ones take 177. So 45% of the rows missed, against 12% with 331 MiB, and 10% that the workload sends to idle cards. Reading had 31% of the workers' samples, merges 13, collections 7, writing 5 and eviction 5.

With 3% of the cards active and a tenth of the state as heap, the active cards are 30% of the heap. With free slots, keys that are used once and the merchants, the cache needs half of the heap, and the old generation is three quarters.
Sharing the table made that no easier, because it shrank the state by which the heaps are measured.

## Keys that expire

A `deduplicate` with a `ttl` got 60 million random keys in 20 periods, on three workers of 256 MiB. From the third twentieth of the run on, a worker's disk stayed between 220 and 335 MB, and its anonymous memory between 416 and 440 MB.
The sweep took 23% of the samples, and the rows themselves 14%. A third of the sweep tested each stored key against the cache, and now prefetches; that was not measured again. Another third wrote tombstones.

## State that fits in memory

These are the workers' cores in three alternating runs on an idle machine of 32 cores, with `--warm-up 16 --duration 14`. The three workloads ran side by side on separate cores, and all were verified and sustained.

| | Release `25aab069` | `4ad474e7` |
|---|---|---|
| `main` | 0.89, 0.71, 0.72 | **0.87, 0.84, 0.91** |
| `sequence` | 0.57, 0.45, 0.48 | **0.56, 0.56, 0.61** |
| `velocity` at 1M events/s | 5.93, 4.90, 5.00 | 5.01, 5.06, 5.17 |

The target is missed: the medians are 22%, 16% and 1% higher, although the ranges overlap. The clients, which have no state, also took 20% more, so a part may be the host's noise.
An [earlier profile](cpu.md#after-group-commits-and-parallel-collections) of `main` attributes 0.04 of its 0.1 further cores to `SlotStore.preserveSlots`. From a table's first checkpoint on, that writes one byte of `CacheFlags` for each row,
at a random address, so that later checkpoints can omit idle partitions. No profile explains the rest, and `sequence` has none. Keeping those bits in the slot's own words would save that cache miss, and is untried.

## Other pipelines in 256 MiB

Each ran on three workers with one shard, from a pipe of random keys of 64 characters, followed by a million repeats. One worker was killed and restarted at 1 GiB of runs. These are single runs on four cores of a busy machine.
The sums of the output equalled those that the generator computed. The size of these states in a heap was not measured.

| Component | Keys | Most runs on disk | Duration |
|---|---|---|---|
| `deduplicate` | 20 million | 1.5 GiB | 150 s |
| Interval `join`, on a file system in memory | 16 million | 1.8 GiB | 185 s |
| Rolling `aggregate`, on such a file system | 16 million | 1.7 GiB | 195 s, after [a fix](bug-long-step-counts-as-stall.md) |
| Map slots of 16 partitions | 14 million | 2.3 GiB | 790 s, after [two fixes](bug-deleted-files-fill-disk.md) |
