# A feed server without a cache evaluated the same spans again and again

**Symptom.** Seed 3 of `ShortDiskTest.overloadByUnevenProducersDrains` took minutes instead of seconds. It looked like a stall, but it drained in the end. A profile showed nearly all CPU time in the feed servers' reads and evaluations.

**Cause.** A lagging stream plans its next read behind the spans that background threads are evaluating. That assumes that a span which it cannot take yet is stored. With less than 1 GiB free, the cache stores nothing.
The trace showed four spans in a cycle: each began at the stream's offset in some logs at most, and behind another pending span in the others. Each was discarded at its delivery, and planned again behind the other three.

**Fix.** Without a cache budget, a stream reads ahead only if it can take a pending span next. Otherwise it waits for their delivery, and then reads from its own offsets. With a budget, nothing changes.

| Measurement | Before | After |
|---|---|---|
| Evaluated rows for each row of the logs, two readers on a full disk, seeds 0 to 4 | 35 | 1.7 to 3.4 |
| The four seeds of the simulation, one run each on a busy machine | 375 s | 28 s |

**Wrong guesses.** The limit on leading producers, which the last log lines named, and recent changes of the checkpoint schedule. The loop also occurs with 5dc1204f or f0ab27af reverted. The read-ahead dates from d391cd7c.

**A very small budget** caused the same cycle, because the cache evicted each span as soon as it had stored it. The same test showed 36 evaluations for each row with budgets of 100 and 5,000 bytes, and up to 7 with 25,000.
For 5 s after an eviction, a stream now reads ahead as without a cache, and those budgets cost 1.6 to 2.8. That also applies to a large cache that is full; its throughput was not measured.

**Test.** `SpanCacheTest.readersWithoutCacheCostFewerThanTwoEvaluationsEach`.
