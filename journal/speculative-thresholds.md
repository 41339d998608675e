# Thresholds without a sort

## Problem

In the main job a worker spent about 170 ns per event, and the goal allows about 80. Every row of
`fraud_holds` was sorted by event time, although order matters only for the one row per merchant and
hour that crosses the threshold: 6,000 of 20 million. The profile was flat, so no local change could
halve it.

## Options

| Option | Why not |
|---|---|
| Stop folding a group "well before" the threshold, and retain nothing | Unsound: a large row with an early time can arrive last |
| At each step, one pass for bounds and one to fold the safe groups | Two passes over the state, on rows that have left the cache, and no probe shared with `hourly_totals` |
| At each step, fold with an undo log | The same cold pass; its only gain is that it can undo `min` and `max` |
| **Fold on arrival, retain the rows, retract a group's rows when it comes near** | Chosen |

The bound is the condition itself, rewritten by interval arithmetic into an expression over other
aggregates: `sum(x) >= c` becomes `sum(greatest(x, 0)) >= c`. The existing evaluators run it. A row
that would change a `min` or `max`, or end the null of a sum, cannot be undone and is sorted instead.

Retracting a row is always allowed, which made the rest simple: partitions are matched by an 18-bit
hash, a restored snapshot retracts everything, and a chunk that has been scanned 32 times is given up.
A scan runs only when a conflicting row is about to close, so a long allowed lateness does not add scans.

## What each change gained

`EngineBenchmark main`, in ns per event, on a machine at a load average of about 20. One run each.

| Variant | Accept | Step | Decode |
|---|---|---|---|
| Speculation with its own table | 100 | 10 | 6 |
| + paged tables | 79 to 106 | 8 to 10 | 5 |
| + one table for totals and holds, the carry outside the slot, reused arrays | 45 | 7 | 2.4 |

On an idle machine, speculation alone took real workers from 183 to 155 ns per event. The last row's
three changes went in together; by the profile, the second probe was 25 ns of the gain, and array
copies and allocation about 10.

A hand-written loop on the same machine gives the floor: 15 ns for loading a 48-byte slot among 300,000
Zipf keys, and 23 ns with all updates.

## Late seals

A group that is near the threshold defers all its rows until a step shows that it has crossed. With one
mark per hour that is 70% of all rows. The same happened at 20M events/s whenever steps were late: the
extra sorting made the worker later still. Deferred rows now stay unsorted, and a step releases them in
intervals of 32,768 rows, dropping those of groups that have crossed meanwhile. Two runs each, side by side:

| `EngineBenchmark main`, accept + step | Sorted on arrival | Dropped before the sort |
|---|---|---|
| A mark every 100 ms | 29.9 + 5.0, 32.1 + 5.4 | 32.2 + 5.9, 30.7 + 5.5 |
| One mark per hour | 47.6 + 24.4, 48.7 + 24.4 | 40.1 + 11.6, 40.3 + 12.1 |

## Wrong guesses

- **That generated code would be needed.** One fused loop and one loop per accumulator took 23.2 and
  23.5 ns. Memory is the limit.
- **That the first write to a slot paid for ownership of its cache line.** A blind store as the prefetch
  took 22 ns against 20.
- **That larger chunks would amortize their overhead.** 512, 2,048 and 16,384 rows took 106, 100 and 153 ns.
- **That removing the sort would halve the worker.** It removed a sixth; the two probes had been the larger part.

## Limits

- Thresholds that share a sort, as three do in Pivara, do not speculate.
- Beyond a quarter of the memory budget, and under seals of key ranges, deferred rows are sorted on arrival.
- Rows that are disordered over more than 32 steps pay for the scans and for the sort.
