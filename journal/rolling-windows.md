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
about half of the profile is cache misses on the queue's lists. Keeping a key's newest rows in its slot was not tried. The engine's figures precede the prefetch of the head list.
