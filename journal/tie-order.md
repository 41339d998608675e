# Ties are broken by all fields

## Problem

Records with equal `order_by` keys were ordered by the fields that the component reads, because only those were shipped.
A threshold on `sum(amount) < 0` applied a withdrawal before the deposit of the same time, and reported an overdraft.
With `select: {entry_id: entry_id}` it reported none.

## Options

`EngineBenchmark main`, thread CPU in ns per event, alternating, at a load average near 60 on 32 cores:

| Option | ns per event | Shuffled bytes per event |
|---|---|---|
| Ship every field that no other determines | 116.0, 122.1, 122.0 | 12.8 |
| **The same, with `event_id` declared unique** | 76.1, 86.1, 81.4 | 8.3 |

Ordering ties by the unique field alone would ship even less when that field comes late in the schema. It was rejected,
because the declaration would then change results. As built, a true declaration changes only the cost.

`TieBreakers` walks the schema and skips each field that the gate, `order_by` and the earlier fields determine, by the
functional dependencies of `UniqueKeys`. That also omits derived fields and the columns of lookups. A union of several
inputs and a custom component end what is known.

Only ties trust a declaration; no placement or diagnostic does. The sort compares every shipped field, so records that
still tie are equal for the component, and a false declaration cannot make replicas diverge.

## Replacements

`Task.Input.tieFields` is separate from `fields`. Treating them as read fields would have refused the upgrade of every
deployment with such a sort, and every added `map` field before one, because waiting rows lack them. Those rows get a
constant instead, also where the type has changed. Among themselves they keep their order by the other fields, and they may
tie otherwise with records that arrive after the switch. A plan of earlier rules has no tie fields, and replays as it ran.

The constant cannot be replaced by the true value. The old version dropped that column before the row began to wait, and the row's input may be truncated, so two histories that differ only in that column leave the same state.
A fix must store every column of a waiting row in advance, which still misses added fields, or keep the old version running until those rows are released. Neither was built.

## The wrong order is now refused

A directed test showed that the constant can give a result that neither version gives. A deposit with the id 2 waits, a `map` gains the id before the amount, and a withdrawal with the id 1 follows.
Both versions put the withdrawal first, but the constant 0 put the deposit first, and the overdraft was not reported.

The constant matters only if a stored or read field follows it in the order of ties. Otherwise the rows that it orders are equal for the component. The null of an added optional source field is the true value.
`StateComparison` now refuses every other added or retyped tie field, as it refuses another order of ties. The user can add the field last, or pass `--accept`.

**What remains.** The switch of a deployment of 0.3.0 or earlier to the rules `V4` adds all tie fields at once, and must not be refused. Its waiting records still get constants, and `TieOrderTest.upgradeKeepsWaitingRowsThatLackUnreadFields` covers only results that do not depend on them. `LegacyDeploymentTest` has the expected failure.

`RandomChangeTest` found the expected consequence: a `float64` sum from before an upgrade differs from
that of a new deployment. For pipelines with tie fields, its upgrade case therefore ends at `V3`.

## Tests

`TieOrderTest`. The oracle compares all fields and knows no dependency, so `PlannedExecutionTest` checks each omission.
The cluster simulation and the audit each have a threshold whose result depends on an unread id.
