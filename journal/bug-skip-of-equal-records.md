# A skip also applied to equal records that the component could process

A model-run review of the manual's caveats listed it.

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

## An earlier equal record in the same batch

The case `skip-takes-earlier-equal-record` remained: no checkpoint lies within a batch, or within the rows that a fold has collected.

**Fix.** Each replica skips the occurrence on which it failed (`RecordOccurrence`, `FailedOccurrences`). The run after a first failure executes and counts the equal
records until one fails. Snapshots keep the count, so it survives checkpoints and restarts. The replica has received that many equal records, so a replay in any order reaches
the occurrence, and each decision still skips exactly one record. A replay that fails on an earlier one moves the skip there, without a further decision.

This was first rejected, because replicas at one frontier can differ in their output until each has applied the skip. They already could, since their checkpoints differ.

A replica has no count if it has copied a checkpoint with a pending skip, or if the callback cannot be aborted, because counting would end the worker a second time. It skips the first
equal record. If a later one then fails, it replays with the skip moved to that one.

**Rejected.** Identifying the occurrence by the index of its callback, or by its state, saves the second execution, but both change with the order of the producers.
Counting all records in advance needs a table of all their hashes.

**Remained:** [a checkpoint between the skipped and the failing record](bug-unabortable-second-skip.md).

**Cost.** A poison record of a `CW` or `commutative` path runs twice, so the worker's other shards wait for two timeouts. A field in engine snapshot 4, and the file `poison-occurrences`.

**Test.** `UnorderedSkipTest`: `skipAppliesToTheFailingOneOfEqualRecordsInABatch`, `eachFailureInABatchNeedsOneSkip` and `replicaThatHasNotStoppedSkipsOneEqualRecord`.
