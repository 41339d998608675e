# A valid cursor of 0.1.0 was refused

Found by an independent, model-run test of the [check of such cursors](bug-released-cursor-after-restore.md), which caused it.

**Symptom.** A record was delivered while one worker was down. At the upgrade, a second had an empty disk and the third started late. Until then, the cursor got `INVALID_CURSOR`.

**Cause.** The leader did not wait for a single dead node, assuming that the second copy of each entry had been reported. An empty or older disk breaks that assumption.

**Fix.** The error is `UNAVAILABLE` until every ingest node and worker has registered. A cursor within the reported ends is accepted at once, as before.

**Cost.** If a registered node never starts with this release, a cursor of an abandoned history gets `UNAVAILABLE` for ever. The message names the node and the restore.

**Not fixed.** If every disk with the entry is lost before it is reported, the cursor is refused, although the output is recomputed. This follows from the code; no fix was tried.

**Test.** `ReleasedCursorTest`
