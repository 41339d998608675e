# A new `when` was applied to records from before the switch

**Cases.** `new-threshold-applies-to-earlier-records`. An independent, model-run test of replacements found it.

**Symptom.** Two saved payments of 60 had crossed a bound of 100, but waited for their seal. The bound was raised, and
the hold was never placed.

**Cause.** Waiting rows pass the barrier unevaluated, and the new plan knew only its own condition.

**Fix.** The plan keeps each earlier `when` of a sorting threshold. The shard gives each arriving row the number of the
present one, and the threshold evaluates the condition with that number (`EarlierConditions`). The number is an ordinary
optional field, so buffers, spills, speculation and snapshots are unchanged.

**Rejected.** Judging the rows at the barrier is wrong, because they have no order until their seal. A boundary in event
time misjudges later records with earlier times. A table of the earlier rows could not spill. Still open: waiting rows
get a new `select`, a running aggregate's new results, and the new jar or `parameters` of a sorting custom component.
The last needs two classes on one state, and was not attempted.

**Open.** A row that waits upstream, as in a `deduplicate`, is numbered only when it reaches the threshold
(`new-condition-applies-behind-deduplicate`). The number would have to pass through every component and log between
them, and has no single value in an aggregate or a join. That was not attempted.

**Cost.** Until it is reset, such a threshold evaluates one more condition for each change, stores one more column,
shares no sort, and does not speculate if a condition can fail. Its rows in `errors` show the field `NAME.$when`. The
speed was not measured.

**Test.** `ChangedLogicTest`: `waitingRecordsKeepTheConditionOfTheirVersion`,
`earlierConditionKeepsAFieldAndAnAggregateThatTheNewOneLacks`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `new-condition-applies-behind-deduplicate`, `new-select-applies-to-waiting-records`.
