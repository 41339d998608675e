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

## Wrong guesses

- **That generated code would be needed.** One fused loop and one loop per accumulator took 23.2 and
  23.5 ns. Memory is the limit.
- **That larger chunks would amortize their overhead.** 512, 2,048 and 16,384 rows took 106, 100 and 153 ns.
- **That removing the sort would halve the worker.** It removed a sixth; the two probes had been the larger part.

## Limits

- Thresholds that share a sort, as three do in Pivara, do not speculate.
- With one mark per hour, the rows of every group that crosses are still sorted: about 70% of all rows.
- Rows that are disordered over more than 32 steps pay for the scans and for the sort.
