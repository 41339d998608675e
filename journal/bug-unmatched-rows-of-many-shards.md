# Unmatched rows of many shards ended all workers

Case: `unmatched-rows-of-many-shards-end-worker`. Found by an independent, model-run test of the memory fixes.

**Symptom.** All workers of 256 MiB were killed during a burst in 12 shards of an inner join. They ran out of heap at every restart. A paused worker did so too.

**Cause.** The limits of pending, confirmed and unmatched rows applied to each output of each shard, but were constants or came from the node's whole budget.

**Fix.** All three come from the output's share of the budget. It is divided by the written outputs of all shards of the pipeline version, so replicas with equal heaps have equal limits.

**Cost.** With less than 128 MiB of heap for each output, a shard waits for commits earlier, and a standby copies a checkpoint earlier. That also applies to a worker that hosts only some of the shards. Throughput was not measured.

**Limit.** Each output may still have 4,096 pending rows. During a replacement, each version divides the whole budget.

**Test.** `LargeEventTest.pendingOutputOfAnUnreadSinkIsBoundedInBytesAndSurvivesRestarts`. The case passed once with the restart and once with the pause.
