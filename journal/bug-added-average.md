# An added `avg` used a kept sum

**Cases.** `accepted-average-wrong`. An independent, model-run test of replacements found it.

**Symptom.** The average of amounts of 100 was 100100.0. A group without a later record lost its row to
`DIVISION_BY_ZERO`.

**Cause.** An average is a sum and a count, which are shared with equal aggregates and restored by name. A sum of a
required field has no null flag, so it started at 0.

**Fix.** The plan lists the aggregates that were added to existing state, through all later replacements
(`StateHistory`). Each gets a filter that is always true and names its function, and thereby nullable accumulators of
its own.

**Rejected.** Renaming the parts of every average would restore existing ones as 0.

**Cost.** An added sum is not invertible, so its sliding aggregate merges all panes for each window until it is reset.
An optional plan field.

**Test.** `ChangedLogicTest.addedAverageCoversOnlyLaterRecordsThroughFurtherReplacements`.
