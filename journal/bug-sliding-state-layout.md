# A sliding aggregate lost its open windows when its aggregates changed

**Cases.** `sliding-state-lost-on-removed-aggregate`. An independent, model-run test of replacements found it.

**Symptom.** Removing or adding a `count(distinct ...)` silently dropped the counts and sums of all open windows.

**Cause.** Mergeable aggregates are stored by pane and others by window, in tables with different names. The restore
ignores a table that the new operator lacks.

**Fix.** The operator has both tables. Inherited panes are added to their open windows at the restore. Inherited windows
are added to the merged panes when each is emitted.

**Rejected.** Recording the layout in the plan would keep the aggregate on the slow layout, without a combiner, for
good.

**Cost.** An empty table in each snapshot of a sliding aggregate.

**Test.** `ChangedLogicTest.slidingWindowsContinueWhenTheirAggregatesChange`.
