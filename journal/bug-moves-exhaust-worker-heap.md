# A drain exhausted the heap of the worker that took over

**Found by** a model-run review of [the limit of shards](bug-subscriptions-exhaust-heaps.md). On real processes, a drain moved 1,500 replicas to an added worker of 96 MiB, which exited with `OutOfMemoryError`.

**Cause.** Only a deployment and a resharding compared the replicas with the heaps.

**Fix.** No move selects a worker that has one replica for each 160 KiB of its heap. That covers drains, lost workers, balancing and slow replicas. The other replicas stay until a worker has room, as they do without a spare one.
A deployment may use 256 KiB for each. The same figure for moves would keep the second worker of a zone from standing in for the first, which takes 5/3 of it in three zones of two workers.

Refusing the drain instead was rejected: lost workers concentrate replicas too, and an operator may add a worker afterwards.

**Remains.** A worker that is restarted with less memory keeps its replicas (`HeapLimitsTest.knownBugWorkerKeepsItsReplicasAfterARestartWithLessMemory`). No alarm says why a drain waits.

**Test.** `HeapLimitsTest.replicasOfADrainedOrLostWorkerMoveOnlyAsFarAsTheHeapsAllow` failed without the fix. On real processes, the small worker then took 599 replicas and the output was complete.
