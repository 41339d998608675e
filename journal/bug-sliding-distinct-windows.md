# 2,000 events of a sliding count(distinct) with a float sum ended all workers

**Found by** an independent model-run test.

**How it showed.** With windows of a day every minute, one seal of 2,000 events ended all workers of 256 MiB, again after each restart.

**Cause.** A float sum adds each row to each of its 1,440 windows. That loop evicted from the table of the aggregates, but not from those of the distinct values.

**Fix.** It evicts from all of them, by [the measured growth](state-growth.md). If the disk may lack space for that, a chunk has only as many rows as fit a slice with all their windows. The expansion of panes in a replacement evicts too.

**Cost.** On a short disk, such an aggregate has chunks of about ten rows.

**Test.** `StateGrowthTest`, with the workload `MANY_WINDOWS`.
