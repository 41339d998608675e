# Sliding aggregates, interval joins and local days

## One extension of the seal terms

A [time mapping](seal-terms.md) was a list of roundings. It now also has shifts and zoned roundings, and everything else is built on
that: a sliding window ends at a shifted rounding, and a `left` interval join waits for a shifted time. The longest wait is computed from the
mappings. Taking the largest window, as 0.1.0 did, reported 1 h for a 45-minute window into an hourly one, which waits 90 minutes.

A zone's rules are stored in the bundle. Reading them from each node's JDK would let two replicas compute different days after an
upgrade of one. Refusing a node with another version of the rules would forbid rolling upgrades.

## Sliding aggregates

| Option | Outcome |
|---|---|
| Rewrite to a union of shifted tumbling windows | Rejected on paper: a record costs one update for each of its windows, 10 for 10 minutes every minute |
| A ring of panes in each group's slot | Rejected on paper: a card with one payment holds all panes, and rows ahead of the seal overrun the ring |
| A table of (group, pane), and a table of running totals that each window updates | Chosen. The totals are a cache and are in no snapshot |

`count(distinct)` and `float64` sums cannot be merged with the same result, so they update each window.

## Interval joins

Rows are listed by key and bucket of time, so a probe does not read a hot key's rows that only wait for a seal. The engine tells the
operator how far each input has advanced, and an incremental sweep frees the expired rows: it inspects two stored rows for each new one.

Buckets of one interval made every probe read two slots. With five intervals in a bucket, one probe in five does. That gained
little: from 940-1,024 ns to 887 ns for each event (one run after the change). The time goes to cache misses in
inserting and removing keys, which both layouts have. Applying a join's rows in lanes, like those of an aggregate, is untried.

## Thresholds

Range analysis replaced a list of recognized shapes. It gives each expression a range, a direction and whether it can fail.

- Monotonicity alone is not enough. `100 / x > 9` fails on a 0 only if that record precedes the
  crossing one. A predicate on the current record that can overflow therefore stays `order`.
- `DivergenceTest` runs each form and its order-sensitive neighbour without coordination, and `PlannedExecutionTest` draws random predicates and
  compares those placed `none` with the oracle.

## Measurements

All runs are on a 32-core machine with a load of 55 to 70. A minute of event time takes a second.

| `EngineBenchmark`, ns for each event | Runs | Of the first run: records | Steps |
|---|---|---|---|
| Sliding by merchant | 98, 91, 109 | 37 | 31 |
| Tumbling by merchant | 40, 43, 51 | 25 | 2 |
| Sliding by card | 572, 628, 662 | 105 | 443 |
| Tumbling by card | 218, 206, 315 | 114 | 66 |

The target was about the cost of one tumbling window, and is **missed** by 2.1x to 3.0x. A record costs about the same. Each step, however, adds one pane
to the totals, subtracts one, and evaluates `having` for every group in the window. Evaluating it only for groups that changed or were emitted last time is untried.

| `bench --workload velocity` | Verified | Result |
|---|---|---|
| 2M/s for 100 s, 9 workers | Yes, 230M events | Not sustained: output p99 7.3 s on 11.5 server cores |
| 2M/s for 90 s, 15 workers of 2 GiB, now the default count | Yes, 210M events | Sustained: output p99 1.6 s, acknowledgement p99 245 ms, 9.7 server cores |
| 100,000/s with a kill of a worker and of an ingest node, two wiped workers and two power losses | Yes, 10.5M events | |

In the second run, one shard had 3.5 to 3.9 million aggregate partitions and 62,000 to 262,000 join partitions from the 30th second to the end of the load.
