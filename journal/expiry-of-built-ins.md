# Expiry of built-in state, periodic results and sessions

## Problem

A `deduplicate` by payment ID grew until its disk was full, because no seal closes such a key. A running total for a table emitted a row for
every record. Both needed a custom component, as did sessions.

## What expiry means

| Option | Outcome |
|---|---|
| Free a key when the seal passes its last time plus `ttl` | Output would depend on when seals arrive, so two runs of one input would differ |
| Count from a key's first record | Keys in steady use would lose their totals, and a custom component's expiry counts from the last record |
| **A record finds no state if the previous one is `ttl` or more before it** | Chosen. It is a function of the records in time order. Freeing changes no output, so replicas may do it at different moments |

So `ttl` turns a confluent `distinct` into `seal`. No weaker placement is safe: with a `ttl` of 10 minutes, records of 10:00, 10:08 and 10:16 give
one row, and two if 10:16 arrives second. An agreed arrival order would make replicas equal, but not right, so a stream without a sealed time is refused.

## Resetting state

A key's state can be a word, or millions of distinct values or join rows in further tables. A reset in each operator would have to find
those rows, possibly on disk, within one record's processing. Instead the time of a key's first record after a pause, its *generation*, extends
the key of all the operator's tables. A reset is then one write, the operators are unchanged, and a sweep removes the rows of ended
generations. The price is a second probe for each record, so `deduplicate` and `distinct` store only the last time, in one table.

A session is a generation whose timeout is the gap. Records come in time order, so sessions never merge, and need no mergeable aggregates.

## Freeing state

A timer for each key would double the state, and be rewritten by each record. A sweep of all hash positions in half a `ttl` bounds the state
by 1.5 `ttl` of keys. Its position is the sealed time modulo that period. A stored position would differ between the parents of a resharding, and one that
starts at 0 after each restart never reaches the last keys of a node that restarts more often than every half `ttl`.

On a local cluster with 256 MiB a node, a `deduplicate` with `ttl: 2h` got 16 hours of 600,000 new string IDs each. From the third hour on, each replica's
state on disk varied between 72 and 224 MB with compaction, and did not grow.

## Periods

`every` keeps the last result of each key in a table that is windowed by the period, so the close of windows emits, spills and reshards it.
The period is event time: a wall clock would make replicas differ. A failed result is stored as a status, because only the last result of a period counts.

## Cost

`ShapeBenchmark`, 8.2 million events with 300,000 Zipf keys, one run each on a machine with a load of about 50:

| Component | ns for each event |
|---|---|
| Tumbling sum | 82 |
| Running sum | 205 |
| With `every: 1s` | 315 |
| With `ttl` | 339 |
| `deduplicate`, without and with `ttl` | 300, 423 |
| Session | 950 |

Half of a session's cost is the queue of session ends, and its probes of single keys. Sparse input is the worst case: `run` took 6.5 s for daily
totals of 5 million events in 180 days, 23 s for sessions that mostly had one event, and 34 s with `every: 1s`, where each event opened a window of its own.

Sessions then got a heap that compares copied prefixes, and probe 1,024 due keys at once. A batch sorts its keys by their true end, and holds back those beyond its last entry,
so the output does not depend on which entries were outdated. Together that took 1,880 ns to 1,084 at a load of 40, with an equal checksum; an idle machine takes 694 to 873.
Sparse `every` takes 1.9 times as long as a plain running sum (21.7 s against 11.6, one run each). Coalescing its windows from the start gave 18.4 s, which is within the noise, and was not kept.

## Tests

`EventTimeTest`, `PlannedExecutionTest.eventTimeComponentsMatchOracle`, `EventTimeSimulationTest` and `audit/check_event_time.py`.
The oracle's running aggregate had evaluated a plain field on the first record of its key, not the current one; no earlier random pipeline read one.
