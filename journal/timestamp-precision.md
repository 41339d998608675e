# Microsecond timestamps

## Problem

Input was rounded to milliseconds, so the values decided which of two events within one millisecond was first, and a
`latest` join matched a quote from 700 µs after its trade ([the fault](bug-sub-millisecond-order.md)). The default had to
become microseconds, while deployed data, Java programs and the cost of whole-millisecond input stayed as they were.

## Representation

| Option | Outcome |
|---|---|
| A hidden column with the remainder | Prototyped earlier and discarded: every component that emits a time loses it |
| A scale in `Field`, with columns that do not know it | Not built. The codec must divide whole milliseconds by 1000, or each time costs 10 more bits. Without the unit in the column it would also divide the windows of old deployments, and change their committed bytes |
| A parameterized type in `Column` | Not built. Every buffer, table and builder that creates a column from a `FieldType` would drop the parameter without an error |
| **A second constant, `TIMESTAMP_MICROS`** | Chosen. Code that only moves values needed no change, and the existing type checks of ingest, state and replacements cover the precision |

Seals, windows, timers and `ClosedRegion` stay in milliseconds, and meet a column only through `Timestamps`. `window` yields
milliseconds, so the keys of nearly all windowed state are unchanged. The shard hash of a time is that of its millisecond,
so rows that match across precisions meet in one shard.

A decimal needs no unit in its column, because neither the codec nor a seal reads one. It can be one more constant, with
its scale in `Field`. Its conversions belong where those of precisions are: `TypeRules.unify`, `UnionOperator`,
`Gate.getKeys`, `LookupOperator` and `OutputWriter`. The shard hash would need the scale too.

## Semantics

- **Expressions compare at the coarser precision, as joins do.** An exact comparison would make `first_time = event_time`
  false for a component that keeps `first_time` by `getLong`, and would overflow for a sentinel such as `Long.MAX_VALUE`.
  The cost: `event_time > hour` is false in the first millisecond of the hour, as it was before.
- **`a - b` subtracts the rounded milliseconds**, so that it equals the difference of two `getLong` calls.
- **A custom output is in milliseconds unless it preserves microseconds.** With microseconds as its default, a time that
  was copied by `setLong` would no longer match its original in a join. `SchemaInference` therefore reads a custom
  component before its consumers.
- **Inputs of two precisions are merged by rounded keys** (`RowOrder.Key.isRounded`). Rounding only in the merge is wrong
  for `order_by: [time, id]`, because an input sorted by exact times is not sorted by millisecond and id. Pairwise
  rounding is not transitive for three inputs.
- `window(t, '1ms')` has the identity as its `TimeMapping`, but is no longer a copy. `Lineage.dropsMicros` records that.
- **Deployed precisions are a bundle option** that `DeployedPrecisions` derives at each replacement, by name. It covers
  lookup tables and casts of text too, because their types reach state. A renamed component of an old deployment gets
  microseconds.

The range shrinks from 292 million to 292,000 years. Seven tests and one audit case used times beyond it.

## Cost

`EngineBenchmark`, thread CPU in ns per event, one build with whole-millisecond events, alternating `precision: ms` and the
default. The load average was 14 to 79 on 32 cores.

| Workload | `ms` | `us` | Shuffled bytes per event |
|---|---|---|---|
| `main` | 59.9, 91.7, 73.1 | 92.7, 79.5, 80.0 | 8.3 in both |
| `pivara` | 864, 808, 897 | 874, 909, 844 | 40.5 in both |

The totals differ by less than the noise. One activity differs in every pair: accepting the rows of `fraud_holds` takes
13.4 to 15.6 ns instead of 9.9 to 11.5, probably because 10 more bits need another word in `PackedLanes`. Packing the
millisecond and the remainder apart would add a division to all three lane buffers, so it was not tried. The client's
multiplication of each `sendBatch` column was not measured.

**A wrong result.** The first comparison showed `pivara` 20 to 45% slower, with other output. The benchmark had encoded
microseconds for both variants, so the `ms` variant never released its sorted rows.

## Tests

`TimestampPrecisionTest`, `InputValuesTest` and `BatchCodecTest`. In `PlannedExecutionTest`, a third of the random sources
have `precision: ms`, and the others send fractions. So do the cluster simulation and the audit.
