# A valid cursor of 0.1.0 was refused

Found by an independent, model-run test of the [check of such cursors](bug-released-cursor-after-restore.md), which caused it.

**Symptom.** A record was delivered while one worker was down. At the upgrade, a second had an empty disk and the third started late. Until then, the cursor got `INVALID_CURSOR`.

**Cause.** The leader did not wait for a single dead node, assuming that the second copy of each entry had been reported. An empty or older disk breaks that assumption.

**Fix.** The error is `UNAVAILABLE` until every ingest node and worker has registered. A cursor within the reported ends is accepted at once, as before.

**Cost.** If a registered node never starts with this release, a cursor of an abandoned history gets `UNAVAILABLE` for ever. The message names the node and the restore.

**Test.** `ReleasedCursorTest`

## Still open: both copies are lost before they are reported

Case: `released-cursor-refused-after-disk-losses`. Two workers deliver a record under 0.1.0 while the third is down, and all nodes end before its input is truncated.
Each of the two first starts this release with an empty disk. The record is computed again, but its cursor gets `INVALID_CURSOR`. Nothing is skipped.

**Why it cannot be fixed.** Back up the stopped cluster before its first event. Under 0.1.0, send two events, seal them, and read the count 2 with the cursor `c1`.
Restore the backup, and run the case: one event, and the count 1 with the cursor `c2`.

1. `c1` and `c2` have the same bytes. On the real release, both were `Aoec3rOe9Jy1oAEBAgEAquWiqx4`.
2. The holder of `c2` must be accepted. The holder of `c1` must be refused, or it skips the count 1.
3. The restore has removed every trace of the first history, so the cluster's disks and messages are the same whoever asks.

Every rule therefore breaks promise 12 for one of the two. The same disks also result if the two workers were down after the restore, so that `c2` was never issued.
Today `c1` is refused there, as it must be; a rule that passes the case would make it skip a record. The explicit error was kept. These designs were examined:

| Design | Why it was not built |
|---|---|
| Accept any cursor of a log whose workers have registered empty disks | After a restore, an abandoned cursor would skip records silently, which is worse than this error |
| Raise the ends from the reports of idle replicas that have applied no step after the upgrade | The first new seal defeats it, so it would fix little but the case |
| Each replica reports its output offsets when it passes the last step or cut of the earlier release | It needs that step and the recovered end of each cut log on the workers before they run, and a stored result. Behind an `order`, the same step can also give other output after a restore, so the bounds must follow the graph. Even then it accepts `c1` |
