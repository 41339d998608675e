# Lanes

## Problem

A Pivara event probes nine state tables. On real workers, loading the home slots alone took 340 ns per event, about
40 ns per probe, for the merchant tables of 3 MB as for the card tables of 150 MB: between two batches of 600 rows, other
shards and processes evict everything. A miss costs that much because it also misses the TLB (operator-state.md).

Order matters only within a key. If a step applies its rows in 64 lanes by key hash, and a lane has one range of each
table, then a merchant lane touches 50 KB and a card lane 2.5 MB. The floor becomes one write and one read of each row,
and one miss for each distinct key.

## Method

`EngineBenchmark pivara 12 shards=7` with `-Dsealflow.serverCount=9`, which has the batch and table sizes of 9 ingest
nodes and 21 workers. Figures are ns per event, for the stages `hourly_totals` and `card_velocity` (accept and step)
and the collector. The variants of one table ran at the same time, at a load average of 14 to 27 on 32 hardware threads,
where everything takes up to twice its idle time. The cores differed by up to 18%.

With one shard and batches of 40,000 rows, the first version of lanes was slower than none (626 to 753): a lane of 45,000
rows does not fit the cache, and the busiest lanes overflowed into the sorted buffer.

## Options

**1. The lane as first sort key of the existing buffer.** Tried earlier without gain (canonical-sort.md). Each slice then
takes ten rows from each of 450 runs, and keys in hash order made a growing table quadratic.

**2. One array for each lane and column.** No copy at the step, but a batch writes to 500 pages: 8 ns per value.
Prefetching the targets changed nothing (86 + 23 against 102).

| | No lanes | Option 2 |
|---|---|---|
| Both stages and the collector | 1,317 | 1,089 |
| Of which loading home slots | 197 | 81 |
| Of which scattering rows | | 128 |

**3. One array of whole rows for each lane, transposed at the step (chosen).** Scattering fell to 69, and transposing
costs 20. A column that is constant in all held rows, as windows mostly are, is not stored.

**4. Probing a lane in one pass (chosen).** With the misses gone, the five passes of a probe cost 20 ns of instructions.
A table now loads a small lane's range sequentially and probes it in one loop.

| | No lanes | Option 3 | Options 3 and 4 |
|---|---|---|---|
| `hourly_totals` | 553 | 453 | 332 |
| `card_velocity` | 560 | 520 | 460 |
| Collector | 109 | 83 | 74 |

The quadratic growth is gone because a table counts keys by lane and grows when any range is full: the first lane
sizes it for all. That needs a scrambled hash. Tables under 8,192 slots ignore the lane bits.

A load limit of 2/3 instead of 0.8 gained about 6% in the card stage, after correcting for the cores; the limit is 0.7.
Trying the one-pass loop before the general probe for rows that miss their home slot lost 20 ns, because new keys walk twice.

When memory is short, rows bypass the lanes. Forcing that gave 1,576 in total, against 1,558 before lanes and 1,077 with
them: the merge of 450 short runs then costs what the locality gains.

## Fewer rows

`tested_cards` and `cash_out_alerts` kept state for rows that cannot make their conditions true. The planner now drops
those in the feed, and treats `max(x) >= c` as a filter on `x`. That removed one of three card tables from 99% of the
rows. It was not timed by itself.

## At full scale

`bench --workload pivara --event-start 2026-01-01T23:59:30Z --warm-up 20 --duration 20` on the idle machine, at commit
`f71c861`, which also has the faster feeds and appends. Each row is one run, and all were verified.

| Ingest nodes, workers | Server cores | Of which workers | Of which their C2 compilers | Fast hold p99 | Acknowledgement p99 |
|---|---|---|---|---|---|
| 9, 21 (not sustained) | 20.6 | 15.7 | 3.5 | 2.53 s | 1,260 ms |
| 9, 21 | 18.3 | 14.1 | 3.5 | 2.21 s | 388 ms |
| 9, 21, without huge pages | 17.4 | 13.4 | 3.1 | 1.54 s | 247 ms |
| 6, 12 | 11.9 | 8.8 | 1.6 | 1.56 s | 36 ms |
| 3, 9 | 9.6 | 7.4 | 1.4 | 1.76 s | 36 ms |

The whole six minutes ran only for one shard with a quarter of the rate, cards and merchants, on six shared cores: verified,
920 ns per event and replica on the workers, fast hold p99 1.46 s.

Each further process costs about half a core. With 9 workers, compilation rises from 0.5 to 2.2 cores in the ten seconds
after the hour and the day close. `PerMethodTrapLimit=0` with `PerBytecodeTrapLimit=0`, which avoid recompilation, saved
0.12 cores of compilation on three workers and added 0.13 to their event loops (two runs each).

## Spilled lanes

A run of laned rows is sorted by lane and then time. A block of 2,048 rows that crossed into the next lane held the run's
last and first times, so every step decoded it, and kept it. After a power loss that was 45% of a worker's time, and
quadratic in the backlog. Blocks now end with their lane and hold 512 rows. Sorting runs by time alone was rejected: a step that
releases a whole backlog would need a second external sort.

## What remains

On real processes, one shard with a seventh of the load, cards and merchants took 1,250 to 1,280 ns per event and replica
after 90 s, at a load average of 43: 730 in the engine, 310 in feeds, logs and the network, 120 in the compiler, 70 in
checkpoints and 15 in the collector.

- The card stage is a third new keys and rebuilds during the first 30 s, when the tables fill.
- Components with the same key still have a table each. After lanes, sharing would save about 8 ns for each merchant
  table, and one miss for 55% of the events in the card stage.
- `gross_volume_alerts` emits on arrival, so it cannot collect rows, and costs 65 to 85 ns.
- Every stage has all shards, because the planner does not know that 28 of the 32 get almost no rows. At 100,000 events/s
  each of 21 workers still used 0.13 cores besides compiling. Fewer shards for such stages would need rates, or resharding.
- Compilation is a fixed cost of each process: 0.13 cores per worker between 20 and 40 s after the start, spread over
  500 methods. Thresholds of 15,000 or 100,000 calls instead of 1,000, and less inlining, moved as much time into
  the event loop as they saved, within the noise of single runs.

## Packed rows

A waiting card row took eight words. Each column now has a base and a width, which all rows of a buffer share. A value outside the range makes
the buffer pack all rows again and gives its column another spare bit, so times and identifiers settle at one repacking in minutes.

| ns per event, beside 0.1.0 | 0.1.0 | Packed |
|---|---|---|
| Accepting card rows | 38 | 29 |
| Accepting the rows of `fraud_holds` | 24 | 21 |

That is a tenth of the estimate. The scatter is bound by the 64 arrays that a batch writes to, not by its bytes. The sort was already a radix
sort of indexes, and takes 4% of the engine's time, so it was left alone.

A column with over 1,024 strings used to empty the lanes into the sorted buffer for every batch. It now keeps a reference for each row. That was not timed by itself.

The budget used to turn lanes off on the whole node once a quarter of it was in use, spillable rows included. Now only rows that cannot spill count,
and the buffers that hold most of them stop first.

## Selections without allocation, and lane sizes

The engine allocated 206 bytes per Pivara event, over half of them as arrays of row numbers, each in cold memory. Selections are now bitmaps or reused arrays.
Figures are ns per event from `EngineBenchmark pivara` with a third of the load, variants side by side at a load average of 20 to 50.

| Change | Before | After |
|---|---|---|
| Bitmaps and reused arrays, and no pass for empty partitions unless a callback has cleared one: the two sorted stages | 365 | 331, with the feeds at 96% |
| Folds collect 32,768 rows in a lane instead of 8,192 | 140 | 125, with the feeds at 106% |
| A quarter of the sort's buckets | | No change |
| A young generation of 16 MiB, which would fit the shared cache | 940 | 969 |

Folds use 16,384 rows, because the columns of a larger lane exceed the second-level cache.

**A cliff.** A lane above 65,536 rows moved to the sorted buffer, and then every step merged all lanes there. Pivara's first merchant reaches that at about 3M events/s.
With the full load on one shard, a limit of 262,144 took the holds' step from 164 to 129 ns and the collector from 172 to 56. Merging only the large lane was not built.
