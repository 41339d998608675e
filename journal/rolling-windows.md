# Rolling windows

## Problem

Risk rules ask for "the card's total in the 90 days up to this payment". A sliding aggregate answers only at its period, and its cost grows with the number of
windows that hold a record. The goal was a cost that is equal for a minute and for 90 days, and at most three times that of a tumbling aggregate.

## State

| Option | Outcome |
|---|---|
| Panes | Not exact at the window's start, unless a pane is one record |
| One list for each key | A key of millions of records is loaded and rewritten whole |
| One log of all keys in time order, from which expiry subtracts | Appends are sequential, but each expiry probes its key again, and a resharding must filter the log |
| **For each key and aggregate, a queue: its two ends in the key's slot, and pages of 256 rows between them in another table** | Chosen. A record touches only the ends, so a key can exceed memory. The store spills, checkpoints and reshards pages like other rows |

- A sum subtracts what leaves the window. Integers and decimals use 128 bits, so only a result can overflow. A `float64` sum is kept exactly and rounded
  when read: subtracting doubles would leave the error of a large value in all later windows.
- `min` and `max` keep a monotonic queue, a distinct count a counter for each value, and `lag` only the last value and its time.
- A count shares the queue of a sum over the same records.
- The window excludes its start, like a tumbling one, and like `ttl` and a session's gap. With both ends, a daily payment would count twice in `1d`.

## Cost

One run each on a loaded machine, for a count and a sum over 300,000 skewed keys:

| | Tumbling | Running | Rolling, 1 minute | Rolling, 90 days |
|---|---|---|---|---|
| `sealflow run`, 5 million events, in seconds | 6.9 | | 8.4 | 8.3 |
| The engine alone (`ShapeBenchmark`), in ns for each event | 82 | 205 | 540 | 501 |

The size has no effect. **The engine alone misses the factor of three.** Sorting and one output row for each record already cost 2.5 times a tumbling aggregate, and
about half of the profile is cache misses on the queue's lists. The engine's figures precede the prefetch of the head list.

## A ring for sums and counts

Two lists meant two objects and two arrays for each record. `NumberQueue` has the oldest row in the slot and both ends in one array. `min`, `max` and distinct counts keep the lists,
because they need strings or remove the newest row. `ShapeBenchmark`, ns for each event; the checksums are equal:

| | Tumbling | Running | 1 minute | 90 days |
|---|---|---|---|---|
| Lists, load 40, one run | 148 | 343 | 910 | 786 |
| Ring, load 43, one run | 161 | | 789 | 650 |
| Ring, idle machine, three runs | 100, 118, 126 | 278, 313, 266 | 515, 479, 501 | 408, 555, 438 |

The guess was a factor of 3.2; it is 3.5 to 5.2. The queue is now 40% of the profile. The rest is what a running sum costs too, which alone takes 2.1 to 2.8 times a tumbling one.
So no queue can meet the factor in the engine alone, unless sorting and output get cheaper. With ingest, replication and output, as a user runs it, the factor is below 2 in time and in CPU
(`bin/bench-interfaces 1 language`).
