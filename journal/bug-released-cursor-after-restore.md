# A cursor of 0.1.0 can skip records after a restore

A known issue of release `b34eadf1`. Case: `released-cursor-skips-after-restore`.

**Symptom.** A backup was restored, and the sink grew past a cursor that had been read after the backup. The cursor was accepted, and the records before it were skipped.

**Cause.** A cursor of 0.1.0 holds only a sink id, offsets and row counts, and counted as part of every history.

**Fix.** Such a cursor can follow only entries that existed before the upgrade. Each node registers the ends of the output logs in its journal, and the leader keeps
those of its first registration with this release (`LegacyLogEnds`). It refuses a cursor beyond all of them, when a consumer opens or commits it. While [any node](bug-released-cursor-refused.md)
has not registered, the error is `UNAVAILABLE` instead of `INVALID_CURSOR`.

This was first rejected, on the guess that the ends are known only once the shards have recomputed their output. But a delivered entry is durable in two journals, also after a crash.

**What has no fix.** The log may have grown past the cursor under an earlier release. Take two cursors with equal offsets: one of the abandoned history, and one that 0.1.0 issued after the restore.
Their bytes are equal, and the disks hold no trace of the abandoned history. No check can refuse the first and accept the second, which must continue after an upgrade.
The case now shows that on the real release, and its control shows the fix.

The premise was checked on that release: the cursor after id 1 of the abandoned history and the one after id 2 of the restored history were both `As-FgPLto9eYwAEBAgEAyLLOuA4`.
A request with it names no consumer, so both holders get the same answer. Each possible answer breaks a promise:

| Answer | Holder of the abandoned cursor | Holder of the valid cursor |
|---|---|---|
| Continue after id 2 | Skips id 2 | Correct |
| Continue at an earlier record | Skips nothing | Gets id 2 twice, against promise 2 |
| Refuse | Correct | Refused, against promises 12 and 33 |

A cluster that was never restored, and got only the ids 2 to 4, can have the same disks. The last two answers would therefore hit every upgrade, so the first was kept.

**Cost.** One record for each node on the controllers. Opening a cursor of 0.1.0 needs the leader.

**Test.** `CursorHistoryTest.releasedCursorBeyondTheOutputOfEarlierReleasesIsRefused`. `ReleasedDataTest` continues real cursors, and has later offsets refused.
