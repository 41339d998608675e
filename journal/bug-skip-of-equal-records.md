# A skip also applied to equal records that the component could process

A model-run review of the manual's caveats listed it (KB14).

**Symptom.** A component failed on the third of several equal records, because of its state. `skip-record` sent all of them to `errors`, also those of later windows. A replica that replayed a delivered one would stop with a mismatch.

**Cause.** A record was identified only by the values that the component reads.

**Fix.** Under the rules `V3`, the identity includes the partition's state before the callback, which the undo log gives. A hash of the partition's callbacks stands for its objects, whose encodings may differ between replicas. The hash keeps 16 bits of the values alone, so a shard with a decision rarely hashes a state.

**Rejected.** Limiting the skip to its step or cut leaves the equal records within it. A counter of callbacks costs every partition a word, and repeats after `clear`.

**Cost.** One more word for each partition with an object. A record that fails in any state, and is sent again, needs a skip for each state.

**Test.** `StateDigestTest`, `PoisonRecordTest.equalRecordsInAnotherStateAreNotSkipped`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `skip-in-fold-drops-equal-records`. Replicas of a confluent or commutative component meet a record in different states, so they would never agree on such an identity. Letting each run the record, and report a timeout as an error, would make them diverge on a record near the limit. Neither was built.

**Not tried.** A poison record also stops the components that are fused into its stage. They share the shard's steps and checkpoints, so only a plan with a stage for each custom component would avoid that.
