# Reads of an unavailable sink blocked a gateway's other reads

**Case.** `unavailable-sink-blocks-gateway-reads`, from an independent, model-run test of the client fixes.

**Symptom.** Four clients polled a sink whose replicas were down, with a timeout of 3 s. Reads of a healthy sink soon took over 30 s, and `GET /v1/status` got no answer.

**Cause.** Each abandoned read held 96 MiB for about 25 s in all. The reads accumulated, and took all 64 permits.

**Fix.** Once all reads of a sink have been unanswered for 10 s, `SinkOutages` admits one at a time. The others hold no memory, and get 503 once their queue has not advanced for 5 s.
The first read that catches up or fills its answer ends that state.

**Rejected.** With a timeout from the request's arrival, each retry would still hold memory for 0.5 s, and a busy gateway would refuse the reads of healthy sinks that need longer.

**Cost.** While one shard of a sink is unavailable, a read of its other shards can get 503 behind a read that finds no record.

**Test.** `GatewayOutageTest.refusesTheReadsBehindOneOfAnUnavailableSink`.

## A sink with one live shard

**Case.** `one-unavailable-shard-blocks-gateway-reads`, from an independent, model-run test of that fix.

**Symptom.** With twelve pollers, reads of a healthy sink and the status timed out again.

**Cause.** The live shard's records counted as progress, so no waiter was refused, and each held a read permit. A read that reached its `limit` ended the outage. Reads that were already queued for memory each held it for 10 s.

**Fix.** A read waits for its turn without a permit, and for at most 5 s whether or not the queue advances. One that gets its memory during an outage returns it and joins that queue.
A full response ends the outage only if every shard has reported its end. While others wait for memory, `wait_ms` does not extend a read that has records.

**Cost.** More reads of the live shards get 503. Other reads can still wait about 10 s while the outage is detected, and behind the one admitted read if the heap has room for only one.

**Test.** `GatewayShardOutageTest`.

## The sink `errors` beside a stopped shard

**Open.** An independent, model-run test saw reads of `errors` take 10 s or get 503 while a shard was stopped at a poison record.

**Cause.** Every shard has a log of `errors`. A replica that has stopped in a replay reports no end to consumers, because it may not have reached entries that were delivered before. So no reader catches up.

**Rejected, by reasoning.** With the stopped replicas' ends, which tables use, `hasCaughtUp` could miss delivered records. A shorter timeout in the gateway would cut off the reads of slow sinks.

**Test.** `PoisonChangeTest.knownBugReaderOfErrorsDoesNotCatchUpBesideAStoppedShard` is expected to fail.
