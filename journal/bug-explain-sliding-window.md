# `explain` reported a time as closed while its sliding windows were open

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** For windows of 10 minutes that start every minute, `explain --partition` printed "closed" for an event time up to nine minutes before its last window closed.

**Cause.** It used the terms that close the panes of the aggregate.

**Fix.** It requires the end of the last window that can hold a record of the partition, with the rule of the analyzer's report (`SlidingWindow.extendToLastWindow`).
That also applies to a tumbling window in `by`.

**Cost.** None.

**Test.** `PartitionConditionTest.partitionOfASlidingAggregateNeedsTheEndOfItsLastWindow`.
