# `analyze` took quadratic time

An independent model-run test found it (`analysis-time-is-quadratic`): 48 s for 6,000 components, against 1.7 s in 0.3.0. `analyze` plans since it estimates state, and `StageGrouper` scanned all tasks
for each task and each stage, hashing a whole task every time.

It now indexes the tasks once, by identity: by the owner of their order, by their fusion key, and by their requested shard count. The case holds. Plans are unchanged, which `FormatTest` and the planner's tests check.
Time is no subject for a test, so only the case covers it.
