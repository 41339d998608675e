# Operator state and its speed

## Problem

Every stateful component does a hash probe per row, on up to 20 million keys. Seal steps arrive 20 times a second while 300,000 groups stay open, and output must not depend on hash order or batch boundaries.

## Design

- One open-addressing table per window value, with key and state inline. A step that closes nothing inspects one value per open window, and a close frees one array. The window is not part of the stored key.
- A chunk of rows is probed first; then each accumulator runs one loop over the slots. A threshold writes running values into columns and evaluates `when` like any other condition.
- A failure is a value in a vector. `CASE`, `AND` and `OR` evaluate all operands over all rows and mask the failures that a row does not reach.
- A sum is a wrapping low word and a carry that changes only on overflow. Rows beyond 64 bits take a `BigInteger` path.

## Method

`OperatorBenchmark` (test sources of `operators`; run from the repository root) sends Pivara-like events in batches of 8,192 through the real operators: 300,000 merchants with Zipf exponent 0.8, 20 million uniform cards. It reports thread CPU time, so collector pauses are excluded. JVM: serial collector, compact headers, pre-touched heap, transparent huge pages.

The machine (AMD EPYC, 32 virtual cores, one shared L3) ran at a load average of 24 to 55. The benchmark therefore includes a minimal count-and-sum hash loop as a reference, which took 24 to 29 ns per row in the runs below. Variants ran at the same time, once each, so differences under about 15% are noise. Nothing was measured on an idle machine.

## Changes, in ns per row

| Variant | Totals | Holds | `amount_profile` | `impossible_travel` | `card_velocity` |
|---|---|---|---|---|---|
| Run 1: first version | 109 | 101 | 454 | 585 | 375 |
| + one multiplication as the hash | 106 | 69 | 428 | 589 | 318 |
| + prefetch both ends of a slot, and its objects | 78 | 83 | 346 | 436 | 291 |
| Run 2: first version | 113 | 105 | 437 | 604 | 363 |
| + both changes above | 90 | 91 | 373 | 466 | 314 |
| + offsets computed before the prefetch loop | 50 | 53 | 322 | 414 | 247 |
| + rebuild to 2 slots per key instead of 3 | 54 | 55 | 350 | 419 | 260 |
| + chunks of 512 rows instead of 2,048 | 51 | 54 | 355 | 341 | 219 |
| + prefetch array state | 51 | 54 | 212 | 345 | 219 |

- **Wrong guess:** any loop of independent loads would overlap its cache misses. The first prefetch loop also resolved the window and scaled the hash for each row, and took 53% of the samples. Reducing it to two loads was the largest gain.
- The multiplicative hash has no clear gain by itself in these figures. It can cluster on some key strides, so a table that sees more than 4 collisions per key switches to a scrambled hash.
- The smaller table gains no time. It stays because it needs a third less memory after a rebuild.
- Probing once per dictionary entry for a string key: `currency_minutes` 48 to 21.
- Prefetching stored rows: inner join 584 to 384, latest join 295 to 207, top 3 per merchant 548 to 355.
- Combiner that gathers each group's first row and leaves a constant window out of the key: totals 93 to 69, `hourly_totals` 141 to 98, `currency_minutes` 50 to 19.
- Huge pages, three runs each: totals 54 to 58 without and 52 to 55 with; `card_velocity` 294 to 319 without and 272 to 290 with.

## Other figures, in ns per row

Ranges are from three runs.

| Operator | Time |
|---|---|
| Filter on one string or bool | 1.5 to 3.1 |
| Filter with four conjuncts | 7.3 to 8.7 |
| Lookup, all columns read | 6.3 to 8.6 |
| Four derived windows | 6.0 to 6.4 |
| Pivara's `normalized_events` | 22 to 25 |
| Sequence, global / per merchant | 5.7 to 6.6 / 42 to 47 |
| Distinct | 40 to 44 |
| Deduplicate, anti-join (one run) | 33, 35 |
| Count distinct | 68 to 76 |
| `fraud_holds` | 57 to 65 |
| `hourly_totals` (four aggregates) | 64 to 73 |
| `tested_cards` (7.4 million groups) | 215 to 239 |

## Pages, and what a miss costs

On real worker processes with a seventh of Pivara's load, young collections paused for 300 to 990 ms, and a
worker's heap reached 2.1 GB for 2.9 million cards. The pauses were page faults: each rebuild of a table left its
old array in the old generation, so the next one was copied to memory that had never been touched.

A reference loop on this virtual machine, at a load average of 8:

| Operation | Cost |
|---|---|
| First touch of heap | 3.9 ns per byte with transparent huge pages, 0.7 without |
| Independent random loads within 4 MB | 2.5 to 6 ns |
| The same within 32 MB to 1 GB | 22 to 30 ns, with and without huge pages |

The step between 4 and 16 MB is where a TLB of 4 KiB pages ends, so the host probably maps memory in small pages.
Nine probes per event then have a floor of about 200 ns, unless their order changes (lanes.md).

Figures below are ns per row from `OperatorBenchmark`, both variants at the same time, at a load of 18 to 28. Card
components varied by 30% between runs of the same code.

| Change | Effect |
|---|---|
| Slots in pages of up to 2 MB, which a rebuild reuses | No change per row (totals 82 to 81). With the next two changes and without huge pages, young collections of real workers fell from 345 to 200 ns per event |
| Strings as 10-bit codes in the header | `impossible_travel` 574 to 484. The collector had spent 210 ns per event on scanning its references |
| Arrays of up to 64 words in the slot | `amount_profile` 411 to 203 |
| Snapshots as bit-packed columns | 12.6 million cards: 228 MB in 0.8 s to 100 MB in 0.33 s |
| Snapshots from one page at a time, in blocks of 128 KB, with one encoder | 7.9 million cards: 255 to 76 ms |
| The last record's time in the header | A card's slot 40 to 32 bytes, or 32 to 24. No measurable change in time |
| One pass for state that is in the cache | See lanes.md |

- **Wrong guess:** probing in rounds, with a branch-free compaction of the unresolved rows in the loop that misses,
  would overlap collisions too. Totals went from 46 to 103: a store whose address depends on a missing load ended the
  overlap. With separate loops for loading and compacting they took 87 against 60. What remains of it is one extra
  prefetch for the rows that miss their home slot.
- **Not built:** an index of row numbers over dense rows grows without moving state, but costs a second TLB miss per row.
- `main` gained nothing: its 300,000 consecutive keys have no collisions, and a probe costs its cache lines.

## Probing tables with collisions

A card table has a scrambled hash and is up to 70% full, so a third of the rows miss their home slot, and a second
prefetch pass for those cost as much as the first. Figures are the samples in the card tables' probes divided by those in the
sort, which did not change: `EngineBenchmark pivara 16 shards=3` with 6 million cards, two runs each, all at the same time.

| Variant | Probe / sort |
|---|---|
| Home slot, mismatches, next slots, resolve | 2.27, 2.20 |
| Two cache lines at once, mismatches, resolve | 2.04, 2.01 |
| Two cache lines at once, then one pass that continues where it stopped (chosen) | 1.94, 1.99 |

**Wrong guess:** that the second line is free for every table. It made `main`, whose keys do not collide, about 18% slower in
its stage, so only scrambled tables load it.

## What remains

- Combining 8,192 rows of 300,000 merchants costs more than aggregating them directly (69 against 51). It pays only with few groups or a hot key.
- Join and top keep one object per key, which costs two more cache misses per row.
- A rebuild blocks the thread: 100 to 300 ms for 2 million cards on a shared core. Snapshots and restores no longer do
  (sliced-checkpoints.md).
- The first close of 300,000 totals, on cold code, took 150 to 200 ms in slices, of which the key sort is one.

## Dense pages behind an index

A restore from several shards inserts keys in any order, which a linear-probing table with ranges for lanes does not tolerate, and Pivara's
workers held 25 GiB. Slots now fill pages without gaps, and each lane has an index with a tag byte for each entry. No table is rebuilt as a whole any more.

**Wrong guess:** that a branch-free index would also be faster. The time goes to cache misses, and an index adds one. Figures are ns per event
from `EngineBenchmark`, single runs beside 0.1.0 at a load average of 30 to 100, where cores differ by 10% or more.

| Variant, each with those above it | `main`, accept | 0.1.0 beside it |
|---|---|---|
| Tags and slot numbers in separate arrays, pages of 24 KB as separate arrays | 132 | 56 |
| One bucket for both; an array for dense integer keys | 89 | 55 |
| Pages cut from arrays of 2 MB, since each bounds check reads its array's header; [fused accumulators](fused-logic.md) | 64 | 57 |
| No key comparison for dense keys in the cache; fewer passes | 44 to 45 | 39 |

In the last row the whole job took 73 to 76 against 75, because feeds and the collector had become cheaper.

For Pivara's card stage, one shard with a third of the load, from 30 to 60 s. The ratio to the feeds of the same run corrects for the core.

| Variant | Step | Ratio to the feeds |
|---|---|---|
| 0.1.0 | 277 | 1.20 |
| Dense pages and an index, two tables | 328 | 1.37 |
| + fewer loads and stores for each callback | 302 | 1.31 |
| + one slot for both custom components | 292 | 1.18 |
| + the components take turns every 3,072 rows | 240 | 1.10 |

| Tried without gain | Result |
|---|---|
| The array for dense keys also for 6.7 million cards | 244 against 258, within the noise, for 32 MB more in each table |
| No sequential load of a lane's index and pages | 256 against 258 for cards; 104 against 94 for merchants |
| Chunks of 256 rows, to stay in the first-level cache | 897 against 815 in total |
| The JVM's default inlining limits | 773 against 815, with feeds at 166 against 180: within the noise |

So the index costs about 14% in the card stage, and buys memory: a card takes about 58 bytes instead of 104. Sharing slots among the merchant components
was not built. Their lanes are in the cache, so it would save only if they also shared the probe.

Untried, and the most promising: tags of one byte beside slots in place. That needs one miss for a card, as 0.1.0 did, at a load of 7/8.

## The instructions of a loop that misses

A reference loop loads both ends of 48-byte slots, 10,240 of them from 5 MB, as a lane of cards does. Two runs at a load average of 36, in ns per slot:

| Loop | Time |
|---|---|
| Page from the slot number, as before | 30.5, 33.8 |
| The same without a store; with all pages in one array | 30.1, 31.1; 30.1, 32.4 |
| Unrolled by eight | 36.9, 38.6 |
| Without range checks, through `Unsafe` | 25.9, 27.4 |
| **Each row's page looked up in a pass before (chosen)** | 25.2, 26.1 |
| One flat array | 20.1, 21.2 |

Sorting the slots, or making a lane's pages contiguous, changed nothing. A cold cache line costs about 11 ns here even in the tightest loop, and 8 ns in ascending order.
The chosen loop took `gross_volume_alerts` from 57 to 46 ns per event, corrected for the core. A flat array would have to be copied to grow.

| Other change | Result |
|---|---|
| Loading the slots of the next 64 callbacks into the first-level cache | Rejected. Cards gained what the pass cost; `amount_profile` lost 10 ns |
| No sequential load of a lane's wide slots | Rejected, in the same runs. The misses are then too far apart to overlap |
| A new window's index grows by factors of 16 toward the size of the window before it | Kept; not timed by itself. It saves most rebuilds, and their garbage |
| An outgrown index becomes pages of its table | Kept; no change in peak memory was visible |
| Both ends of a bucket are loaded, also for rows of several windows | Kept with other changes: `joins.yaml` 1,082 to 1,019 ns |
