# A failed callback kept its change of a stored object

**Case.** `failed-callback-keeps-object-change`, from an independent, model-run test of the documented limits. It is fixed for objects of up to 16 KiB, and open for larger ones.

**Symptom.** A callback added -1,000 to a stored array and threw. The record was in `errors`, and also in the total.

**Cause.** The undo log held only assignments to slots.

**Fix.** Under the rules `V3`, the first `getObject` of a writing callback encodes the object with its codec. After a failure the object is encoded again, and replaced by the decoded backup only if the bytes differ. A component that changes nothing before it fails thus keeps its instance.

**What failed.** Without a size limit, a growing object takes quadratic time. 50,000 records that each append a number to one list took 8.0 to 8.5 s in `ComponentHarness`, against 0.4 to 1.0 s with the limit (two runs each, on a busy machine). A million would take about an hour, which stops components that follow the manual. A slot whose encoding has exceeded the limit is therefore marked by a flag in the state, which is equal on all replicas if the input is sorted ([folds](bug-fold-object-rollback.md) need more). Only aborting the encoder would not do, because a codec may sort or copy before its first write.

**Not tried.** Two designs would cover large objects. One keeps an occasional encoding and replays the callbacks since; it must retain their records and mute their output. The other restores the replica from its checkpoint at such a failure, with copying on. Both cost the object's size, or more, for each failure.

**Cost.** A callback that reads an object with its own codec also encodes up to 16 KiB. Numbers, arrays and strings cost nothing more. A deployment of an earlier release keeps its behavior until it is replaced.

**Test.** `ObjectRollbackTest`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `large-object-keeps-change`.
