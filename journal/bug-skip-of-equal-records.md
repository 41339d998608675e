# A skip also applied to equal records that the component could process

A model-run review of the manual's caveats listed it (KB14).

**Symptom.** A component failed on the third of several equal records, because of its state. `skip-record` sent all of them to `errors`, also those of later windows. A replica that replayed a delivered one would stop with a mismatch.

**Cause.** A record was identified only by the values that the component reads.

**Fix.** Under the rules `V3`, the identity includes the partition's state before the callback, which the undo log gives. A hash of the partition's callbacks stands for its objects, whose encodings may differ between replicas. The hash keeps 16 bits of the values alone, so a shard with a decision rarely hashes a state.

**Rejected.** Limiting the skip to its step or cut leaves the equal records within it. A counter of callbacks costs every partition a word, and repeats after `clear`.

**Cost.** One more word for each partition with an object. A record that fails in any state, and is sent again, needs a skip for each state.

**Test.** `StateDigestTest`, `PoisonRecordTest.equalRecordsInAnotherStateAreNotSkipped`.

## Confluent and commutative components

The case `skip-in-fold-drops-equal-records` remained: replicas meet such a record in different states, and would never agree on its identity.

**Fix.** They need not agree on which of the equal records is skipped, because the result depends only on their number. Each decision skips the next equal record that a replica gets, and the snapshot's header counts the skips. Both stopped replicas have such a record ahead, and the third copies one of them. Where the plan fixes the order anyway, as in an ordered stage, the state identifies the record, because delivered output must be reproduced.

**Rejected.** Running the record and reporting a timeout as an error would make replicas diverge on a record near the limit.

**Cost.** Each failing copy of a record needs its own `skip-record`. A field in engine snapshot 4.

**Test.** `UnorderedSkipTest`.

## An earlier equal record

A model-run review suspected it for one batch. A simulated cluster showed it for all input since the last checkpoint.

**Symptom.** A confluent component got the ids 2, 3, 2, and failed on a 2 only after a 3. The skip applied to the first 2, whose output was delivered, and the shard stopped again at the second.

**Cause.** The result depends only on the number of equal records, but a failure may depend on their order. The run after a failure stopped at the first equal record, and never took its checkpoint before the failing one.

**Fix.** If that run stops within input whose output the replica has released, another one executes that input, and takes the checkpoint. A skip then starts behind it.

**Still open:** `skip-takes-earlier-equal-record`. No checkpoint lies within a batch, or within the rows that a fold has collected, and only mode `ARRIVAL` records its released input. A checkpoint also needs committed output, which replicas that stop at different frontiers may not get. The earlier equal records then go to `errors` too, each by its own `skip-record`. The total is that of the input without the records in `errors`.

**Rejected, without an implementation.** Each replica could skip the copy on which it failed, by its ordinal. Replicas with the same frontier would then differ in their output, which `RowAudit` takes as proof of a mismatch. The ordinal also changes when a replay takes the producers in another order.
