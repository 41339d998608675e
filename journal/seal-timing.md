# Answers that depended on seal timing

Five faults of release 0.1.0 gave results that depended on when records and seals arrived. Replicas agreed, because they apply the same
steps, so comparing them showed nothing.

| Fault | Cause | Fix |
|---|---|---|
| A null key released other rows | A null key closes its row at any time, but the closed region was treated as a prefix of the sort | Such a region is no prefix |
| A partition closed before its sort was applied | After a union, a window was dropped from a wait because one input's terms implied it | It is redundant only if all terms derive it in the same way |
| A reader's answers were late or lost | They were held with the failures of a commutative writer | Only a folded input's failures are held |
| A `latest` join matched by arrival | No default order | Event time, right before left |
| A timer chain stopped at the end of the stream, and its output could carry a closed window | See below | See below |

## Timer chains

A timer that sets the next one has no end. In 0.1.0 the last seal fired one timer for each key, so the output depended on how many
finite seals came before it.

| Option | Outcome |
|---|---|
| Fire until no timer is left | Rejected: a periodic timer never ends at the last seal |
| Cut a chain only at the last seal | Rejected: a finite seal far ahead gives more rows than the last one, which is the same fault |
| Cut a chain after 100,000 timers without a record, at any seal | Chosen. The count is a function of the partition's records alone |

The price is that an endless chain emits 100,000 rows for each key at the end of the stream, and then one error.

A timer's output could name any window, also one that was closed downstream. Declaring that such a component preserves no window would
be sound, but would put everything behind it under `order`. Instead the runtime computes the preserved windows from the timer's time
and refuses other values.

## Deployments of 0.1.0

A restarted replica recomputes output that is already committed, and stops if it differs. A fix that changes results therefore cannot
apply to a running deployment. The plan has a `RuleVersion`, and a bundle without a plan gets `V1`, the old rules with their faults,
until it is replaced. Only the first fix applies at once.

## The differential test

`PlannedExecutionTest` drew no pipeline with these faults. It now draws optional keys, key-range seals, sources that derive their windows
differently, windows that do not nest, readers and timers, under random seal schedules, restarts and spills. Comparing only the sinks at the end misses an early seal if no later row happens to
arrive, so `CompletenessCheck` also requires that no stream gets a row that its seal terms had closed.

| Found by it, before release | Where |
|---|---|
| The output of a `left` or `anti` interval join lacked the terms of its own wait | Analyzer |
| The order of a `float64` sum in a sliding window depended on how rows were divided into chunks | Operator |
| A path that emits nothing was given its `preserves` | Oracle |
| The oracle required an order of rows, behind sliding aggregates and interval joins, that the plan does not promise | Oracle |
