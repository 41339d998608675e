# A poison record that never succeeded counts as processed

**Open.** `second-poison-record-has-no-remedy` is expected to fail. An independent, model-run test of the poison-record fixes found it.

**Symptom.** A step has 1,600 records that emit three rows each, and then two that loop forever. After the first is skipped, all replicas stop at the second with "This replica has processed it before".
Neither `skip-record` nor a corrected jar resumes the shard. One poison record suffices if the workers are first restarted with a higher `callback_timeout`.

**Cause, by reading.** `PoisonRecords.storeFailure` takes stored entries that the run has not yet computed as proof that the record has succeeded before. But runs flush their output at different records,
because the part size of `CallbackQueue` grows from the start of each engine. A restored run can therefore still buffer the rows of a stored entry when it reaches the record.

**Considered; no fix has been tried.** Flushing the output of the completed callbacks at a failure would make the comparison exact. But that needs memory while the failed callback may retain the heap, and is impossible for a callback that cannot be aborted.
Ignoring the stored entries would let a skip take a delivered record.

**Closed later** by [another design](input-frontier.md).
