# A failed callback kept its change of a stored object

**Case.** `failed-callback-keeps-object-change`, from an independent, model-run test of the documented limits, and `large-object-keeps-change`, which the first fix left open.

**Symptom.** A callback added -1,000 to a stored array and threw. The record was in `errors`, and also in the total.

**Cause.** The undo log held only assignments to slots.

**Fix.** Under the rules `V3`, `ObjectBackup` encodes a partition's objects before each writing callback, and decodes them after a failure that has read one. If an encoding exceeds 2 KiB, the partition retains it, with its other slots, and logs the arguments of the callbacks that succeed. A failure decodes that snapshot and repeats them without output.

The result is that of a run without the failed callback, wherever the snapshot was taken. So size and time may decide when to take the next one: once the log has an eighth of its size, or the callbacks have taken four times as long as the encoding, plus 10 ms. Snapshots are in a scratch file, because a copy in the heap would end workers whose state fits today. Checkpoints omit them.

**What failed.** Encoding for every callback takes quadratic time: 8 s for 50,000 records that each append a number to one list. The first fix therefore gave up on objects above 16 KiB. That left the bug, and [made folds diverge](bug-fold-object-rollback.md), because the limit decided the result.

**Rejected.** Restoring the whole replica from its checkpoint at such a failure stalls all three replicas at once, and still needs this mechanism afterwards.

**Cost.** A million appends to one list in `ComponentHarness` took 3.4, 4.4 and 1.3 s, against 2.6, 1.8 and 1.2 s in `b34eadf1`, on a busy machine. A failure after reading that list took 30 to 60 ms instead of about 1 ms, and at first also [if it had changed nothing](bug-failing-callbacks-block-workers.md). The scratch file takes 16 MiB plus about three times the snapshots in use; without disk space they stay in the heap. A deployment of an earlier release keeps its behavior until it is replaced.

**Tests.** `ObjectRollbackTest`, `CallbackReplayTest`, `FoldRollbackTest`.
