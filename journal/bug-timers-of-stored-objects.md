# Timers that were due in one step loaded all their partitions

**Found by** an independent model-run test.

**How it showed.** 3,000 keys with an array of 80 KB each had timers for one time. Its seal ended all workers of 160 MiB, again after each restart.

**Cause.** A slice fired 4,096 timers, and nothing evicted between them.

**Fix.** A slice of timers also ends at [its growth](state-growth.md). A chunk of records allows for the declared length of its arrays.

**Cost.** A sum over the engine's tables for each timer.

**Test.** `StateGrowthTest`, with the workload `TIMERS_OF_ARRAYS`.
