# Reads of an unavailable sink blocked a gateway's other reads

**Case.** `unavailable-sink-blocks-gateway-reads`, from an independent, model-run test of the client fixes.

**Symptom.** Four clients polled a sink whose replicas were down, with a timeout of 3 s. Reads of a healthy sink soon took over 30 s, and `GET /v1/status` got no answer.

**Cause.** Each abandoned read held 96 MiB for about 25 s in all. The reads accumulated, and took all 64 permits.

**Fix.** Once all reads of a sink have been unanswered for 10 s, `SinkOutages` admits one at a time. The others hold no memory, and get 503 once their queue has not advanced for 5 s.
The first read that catches up or fills its answer ends that state.

**Rejected.** With a timeout from the request's arrival, each retry would still hold memory for 0.5 s, and a busy gateway would refuse the reads of healthy sinks that need longer.

**Cost.** While one shard of a sink is unavailable, a read of its other shards can get 503 behind a read that finds no record.

**Test.** `GatewayOutageTest.refusesTheReadsBehindOneOfAnUnavailableSink`.

**Open.** An independent, model-run test of this fix found that a sink with one live shard still blocks other reads: its records count as progress, and end the outage. `one-unavailable-shard-blocks-gateway-reads` is expected to fail. No further fix has been tried.
