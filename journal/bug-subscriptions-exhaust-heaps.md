# Subscriptions and shards could exhaust every heap

**Found by** an independent model-run test. Case: `subscriptions-of-replaced-pipeline-exhaust-heaps`.

**Symptom.** After 18 replacements of a pipeline with four sinks of 96 shards, the 1,276th subscription ended a node of 256 MiB. A deployment of thousands of shards could do the same, again after each restart.

**Cause.** Every node holds all subscriptions. Each listed every log that its sink had ever had, as three objects of together about 70 bytes. Only their number for each sink was limited, and only the shards of each stage.

**Fix.**

- A new subscription lists the logs of the version in which it starts. From feature level 5, a commit stores the first output that the cursor has not passed, instead of the ends of all earlier versions.
- Positions are held in arrays, at 17 bytes each.
- `HeapLimits` refuses a subscription, replacement or resharding after which the subscriptions could take more than an eighth of the smallest heap. A creation reserves the heap for its cursor, so no consumer's commit is refused.
- It also refuses more than one shard replica for each 256 KiB of the smallest worker's heap, with one worker down.

A request that needs no more than the present state is never refused, so an existing cluster can always shrink.

| Replicas on a worker | Heap | Live after 300,000 events |
|---|---|---|
| 0 | | 17 MB |
| 256, one stage | 256 MiB | 46 MB |
| 1,024, one stage | 256 MiB | 90 MB |
| 384, three stages | 128 MiB | 52 MB |
| 1,020, three stages | 128 MiB | 104 MB, more than the old generation |
| 2,048, one stage | 128 MiB | 114 MB and rising |

The first guess for the limit was 1 MiB, from the manual's figure. These runs showed that it would refuse deployments that work.

**Rejected.** Sending subscriptions only to controllers: nodes relay the metadata to each other, and the controllers would still hold them all.

**Not covered.** Restarting workers with less memory can still concentrate too many replicas. A subscription that was committed at level 4 keeps its long list until its next commit.

**Cost.** One field in the stored subscription. A creation visits all subscriptions.

**Tests.** `SubscriptionSizeTest`, `HeapLimitsTest`.
