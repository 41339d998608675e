# One `produce` command stopped an import for good

**Case.** `kafka-import-stops-after-produce`, found by an independent, model-run test of the connectors.

**Symptom.** After three corrections were sent with default options, every start of the import reported replaced records.

**Cause.** The default name of `produce`, `0`, is also that of partition 0. Nothing recorded that its sequence numbers were Kafka offsets, so `produce` fenced the import and took the next three.

**Fix.** Once an import has validated its start, it reserves its names for the topic. The controllers refuse any other opener, through any interface, before they fence. `producers remove` releases a name.

**Rejected.** Another default name would make `produce` forget its history. Reserving at the join would let a mistaken import take the name of a running application.

**Cost.** A new call, and a new component of `JoinSource` and `ProducerInputs`. An import of an earlier release is protected from its first start on this one.

**Test.** `KafkaTest.nameOfAPartitionIsReservedUntilItsProducerIsRemoved`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `old-prefix-holds-windows`. No fix keeps promise 8. An import that has ended for good, beside one under another prefix, sends the same messages as the documented import of two topics, one of which is down. Removing the silent names would make that topic's backlog late.

**Fixed for a recreated topic.** A reservation also stores the topic's location and id. Another id at the same location proves that the old topic is deleted, so the new import removes its producers once it has reserved all of its own.
The controllers remove only names that the caller may write as. The location includes the bootstrap servers, because clusters from one template can share an id. A truncated topic keeps its id, and an old import that a
service manager restarts would remove the new one's producers, so that case is left to the operator. The cost is a new call, and a component of `ReserveProducer` and `ProducerInputs`; the start waits for the old logs to close.
The test is `KafkaRetentionTest.importOfARecreatedTopicRemovesOnlyTheProducersOfTheDeletedOne`.

## Why the old prefix cannot be removed in general

The import of the topic `old` saves a record of a window W and is killed. The import of `new` then seals W. Both topics still exist.

1. In run A, the old import never returns. A fix must deliver W's result at some time T.
2. Run B equals A up to T, in Kafka too. Then another record of W is appended to `old`, and its import restarts. That partition has not sealed W, so its record is not late.
3. No process can tell the runs apart before T, so B delivers W without that record. That breaks promise 3, since no operator has removed the partition and promise 8 exempts it from timeouts.

Only evidence that excludes B permits a removal: an operator's command, or the deletion of the topic. The argument does not cover a new prefix for the same, truncated topic, or an old topic that is deleted without a successor of its name. No removal was built for those.
