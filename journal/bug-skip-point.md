# Replicas began a skip at different equal records

**Case.** `arrival-skip-takes-delivered-equal-records`. An independent, model-run test of the poison-record fixes found it.

**Symptom.** Two replicas of a stateless component delivered 20 equal records. One of them and the lagging third then timed out. After `skip-record`, the third sent all 21 to `errors`, or stopped as not deterministic.

**Cause.** A decision named no position. Each replica applied it from its own checkpoint.

**Fix.** The decision has a skip point, which merges the points of the stopped replicas, and so includes the input of all committed output (`SkipPoints`). In mode `ARRIVAL` each replica reads exactly up to it before the skip takes effect.
That needs no checkpoint and no peer. If one replica failed in the step for which the record waited, and another got the record after that step, the merged point would include the record.
The decision then skips one equal record, as for unordered writes. So does a second decision for a record that already has a point.

**Sibling.** The same test once saw an ordered replica claim to have processed a new record. To pass earlier equal records it needed a checkpoint, which needs the vote of a running peer. With one worker down and the other stopped or restarting, it got none.
An ordered shard now applies both its marker and a skip only from their point on, and needs no such checkpoint. Stops in mode `INHERITED_ORDER` are compared by their entry.

**Rejected.** Skipping one record for each decision is simpler, but a stateless component would need a skip for each copy of a poison value. Refusing the skip while a replica lacks committed rows would refuse most skips with several producers.

**Cost.** Fields in `Decision` and `PoisonStop`. Equal waiting records can need one skip each. Unordered stages of a deployment under the rules of an earlier release keep the old behavior until their rules are upgraded, because a fused fold can hold the record before any point.

**Test.** `EqualRecordSkipTest`: `laggingReplicaProcessesTheEqualRecordsThatItsPeersHaveDelivered` and `orderedReplicaPassesEqualRecordsWithoutARunningPeer`.
