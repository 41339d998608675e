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

