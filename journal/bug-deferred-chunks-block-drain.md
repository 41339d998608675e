# Deferred chunks kept a pipeline from counting as drained

Found by the simulator: `ShortDiskTest.sealsOfIdleProducersUseUpNoReserve`, seeds 1 and 3, since 91fc2eb4. No release has it.

**Symptom.** `waitUntilDrained` never completed while producers repeated their seals every 100 ms.

**Cause.** Each seal appends an entry. A drain needs two rounds of queries in which the shards are at the logs' ends, and a shard now left chunks without output unread for up to 320 ms. That also delayed every other wait for processed input.

**Fix.** The status query of such a wait suspends the deferrals of its node for a second.

**Cost.** While a client waits, a shard runs for each chunk again.
