# The check for omitted rows looked at the plan

**Cases.** `ordered-threshold-lower-bound-not-refused` and `upgrade-refuses-filtered-threshold`. A reading of the code and an independent,
model-run test of replacements found them.

**Symptom.** A lower bound of `max(x) >= c` was accepted under `force_order`, although the state lacked the rows between the bounds. And an
unchanged threshold with a `FILTER` was refused after an upgrade.

**Cause.** `StateComparison` assumed omitted rows only if the plan had the filter `$relevant`, but the operator drops them in every placement.
It also required all rows that the new plan ships, including those that no aggregate includes.

**Fix.** The rows that the new aggregates include must be among those that were relevant to the previous definition, in any placement.

**Cost.** None.

**Test.** `PartialResultsTest`: `lowerBoundOfAMaximumIsRefusedInEveryPlacement`, `rowsThatNoAggregateIncludesNeedNotBeInTheState`.
