# The state of one key ended all workers

A documented limit, which an independent model-run review listed as a bug.

**Symptom.** A `top` with a large `limit`, or a custom object that grew with each record, ended all three workers of its shard, again after each restart.

**Cause.** No pool bounds one partition. A list of rows doubles its arrays, and an eviction holds up to six copies of an encoding. A partition that outgrows the cache is always evicted.

**Fix.** `HeapSpace` measures the free heap before such an allocation of 4 MiB or more, after a collection if necessary, and keeps an eighth of the heap free. Without space, the replica stops with an alarm that names the remedy.
Other shards may have been the cause, so it tries again after 30 s, and then after twice as long each time. A write of cold partitions or before a handover frees nothing, and skips such a partition instead.

The index of a sliding aggregate's keys, which seals of key ranges need and which cannot move to disk, is admitted in the same way.

| Option, not built | Why |
|---|---|
| A fixed share of the heap for each key | It would stop pipelines whose large key is never evicted, which work |
| Catch the `OutOfMemoryError` in the shard | It can strike the journal or the transport in the middle of a change |
| A limit by the pool's estimate | The estimate of an object can be wrong by a factor of ten. The test's object with a sixteenth of its heap reaches the check because the measured heap shrinks the cache |

**Two large keys still ended the workers**, in an independent test of this fix. The run's writer appended a checksum of four bytes to a buffer that one entry had filled, and so doubled it: a fifth copy. It now writes that checksum separately.
The test's reproduction then stopped with the alarm (one run). `RunFileWriterTest` counts the writer's allocations.

**Not covered.** Background merges read a large entry without this check, and so does a lookup before it decodes one. Callbacks that fill the heap within milliseconds can still end a worker; see below.

**Cost.** A full collection before a large allocation in a heap that seems full.

**Tests.** `OversizedStateTest` on real processes, and `StopRetryTest`.

## Objects that take far more than their encoding

On real workers of 160 MiB, one object of 1,000 times its encoding ended a worker, and so did 10,000 objects of 100 KB with encodings of 8 bytes.

**Cause.** `CacheLimiter` never shrank a cache below 1/32. The estimate of these objects stayed below that, so nothing was evicted.

**Fix.** If a full collection leaves 95% of the old generation live, the minimum is 1/4,096. Many objects then move to disk. A single one is evicted too, and the watchdog aborts the codec that loads it, which stops only its shard.
Below 1/32, the cache grows by 10% a second, so a heap that was full for another reason costs under a minute more.

| One run each, unless noted | One object, pages of 4 KB | One object, pages of 100 KB | Many objects of 100 KB |
|---|---|---|---|
| Before | Exit | Exit | Exit |
| The lower minimum at any excess | Alarm, in four runs | Alarm | Complete |
| **Only from 95% on** | Alarm | **Exit** | Complete |

The lower minimum at any excess was not chosen: a backlog alone can exceed the usual 85%, and would then leave ordinary state without a cache.
Measuring each object was considered and not built. The bytes that its decoding allocates overstate codecs that create garbage, and a walk by reflection counts shared data. Either would evict state that fits today.

**Open.** The correction follows a collection, on another thread, so an object that grows faster still ends its worker (`OversizedStateTest.knownBugObjectThatFillsTheHeapWithinMillisecondsEndsWorkers`).

**Tests.** `CacheLimiterTest.underestimatedStateYieldsBeforeTheHeapIsExhausted` and the mode `SPARSE` of `OversizedStateTest` failed without the fix.
