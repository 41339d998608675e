# Removing an unfiltered aggregate crashed `deploy`

An independent, model-run test of replacements found it (`removed-aggregate-crashes-deploy`).

**Symptom.** `sum(x) >= 500 OR max(x) >= 300` became `max(x) >= 300` in a sealed threshold, and the command threw a `NullPointerException`.

**Cause.** The planner added the feed's filter by the new definition alone, but built its condition from all definitions. The earlier one needs every row.

**Fix.** Both use all definitions. Such a feed stays unfiltered.

**Test.** `RecordVersionsTest.thresholdMayLoseItsLastUnfilteredAggregate`.
