# Lookups and consumers judged cursors differently

Found by an independent model-run test, `lookup-accepts-lost-cursor`: after a restore, a lookup with a lost cursor waited, and then answered with an older record. The simulator found the reverse,
a valid cursor that a lookup refused (`simulate --archive`, seed 32).

**Cause.** Lookups compared only the cursor's metadata version with the history. Logs advance without a version, and versions without the logs.

**Fix.** `RestoredCursors.validateCursor` serves both. A replica also compares the offsets that a request requires with the restore point, for a client that has outlived the restore.

**Wrong guess: the case was already fixed,** because it passed. A capture had gained a commit after it reads the metadata, so later cursors usually had a lost version too. The first test passed on the old code for the same reason.

**Test.** `LookupAcrossRestoreTest` keeps that commit from the table.

A consumer's cursor that has lost only markers is accepted (`consumerCursorThatHasLostOnlyMarkersIsAccepted`). That of an answer does not tell where its last record lies, so it is refused, with a cursor to continue from.

## A cursor from after a resharding

Another independent model-run test passed a cursor to a gateway that was cut off during a resharding, and got `INVALID_CURSOR`. A position in the latest timeline counts as contained even if the local metadata has not reached it,
so the wait for the new logs was skipped. It now also compares the version. Test: `ReshardingTest.clientThatLacksTheReshardingWaitsForTheLogsOfItsCursor`.
