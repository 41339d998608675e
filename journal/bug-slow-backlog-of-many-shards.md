# A backlog of many shards drained slowly on a busy machine

**Found by** CI: `SmallHeapTest.backlogOfManyShardsEndsNoWorker` did not drain in 180 s. Each of its three workers has 192 MiB and 96 replicas, half of them of lookup tables.

**How it showed.** With the whole cluster on two shared cores it took 130 to 175 s. It never exceeded 180 s outside CI, no worker exited, and no run stood still.

## Causes

Shards got 19% of an event loop's samples in the first profile. A design review had named other causes.

| Suspect | Measurement | Change |
|---|---|---|
| Probes read entries | Real. A worker answered whether it has an entry by reading it. Every lagging table asks that of 16 logs on three servers, four times a second. Copies of byte arrays were 67% of all allocation, and 25% afterwards | `ComputedLogs.containsCommitted` asks the journal's index |
| The loop's other work displaces the shards | Real. After each 4 ms of shard work, polls and ticks visit all streams. Their cost is by wall time, so on a slow processor it took 60% of the loop. Input arrived faster than it was applied, and up to 190 MiB went through scratch files | A slice lasts twice as long as the other work before it, up to 64 ms |
| Tables never free their buffers | Real but small: 7 MiB of caches that no lookup had used, and 4 MiB of buffers | The first lookup allocates the cache. Both follow the pool's present capacity, so they can no longer keep `isStatePoolFull` true |
| Chunks fill the heap | No longer: [scratch files](input-buffer.md) held them at 35 MiB | |
| `CacheLimiter` falls to its floor | Not seen: the least capacity was 33 of 58 MiB | None. Halving the capacity instead of the cached bytes would not free objects that take ten times their estimate |
| A drain waits for input behind an open window | Already fixed, and this pipeline has no window | |
| A timeout hides an exit | Possible, but no worker exited | The waits of `DeployedPipeline` throw the node's error at once |

## Results

Seconds from the workers' restart to the drain. The versions of a row ran at the same time on the same six cores.

| Load | Before | Only the probes | All changes |
|---|---|---|---|
| Three clusters, load average 40 | 130 | 126 | 108 |
| Two clusters and 16 busy loops, load average 65 | 106 | | 71 |
| Two clusters and 40 busy loops, load average 120 | 100 | | 85 |

In the first row, full collections fell from 72 to 99 for each worker to 22 to 26, and pauses from 21 to 9 s. With all changes the cache kept its capacity, and no input went to disk.

The whole `SmallHeapTest` then passed ten of ten runs at a load average of 150 to 190, with the [bounds of state growth](state-growth.md) too. Nine ran three at a time on eight shared cores. This test took 76 to 115 s, including the start and the sending, which its timeout does not cover.

The failure itself was not reproduced, so these causes are not proven to be CI's.

What remains is a flat profile of about 18 s of processor time on each loop, and as much in the JIT compiler. Each shard of a table decodes all of the sink's entries, which is about a third of that.

**Cost.** On a saturated worker that serves neither lookups nor a prompt stage, a message can wait 64 ms instead of 4. A probe no longer finds a corrupt entry; the read that follows does.

**Tests.** `ProbeCostTest`, `ShardSchedulerTest.waitingTasksGetTwoThirdsOfALoopWhoseOtherWorkIsSlow` and `TableMemoryTest`.

`config/slow-tests.txt` also counted this class as 4 cores, although each of its clusters has nine processes, three of them saturated and compiling. It now counts as 12, and starts first. Its limits are unchanged.
