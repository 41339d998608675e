# A cursor of 0.1.0 can skip records after a restore

A known issue of release `b34eadf1`. Case: `released-cursor-skips-after-restore`.

**Symptom.** A backup was restored, and the sink grew past a cursor that had been read after the backup. The cursor was accepted, and the records before it were skipped.

**Cause.** A cursor of 0.1.0 holds only a sink id, offsets and row counts, and counted as part of every history.

**Fix.** Such a cursor can follow only entries that existed before the upgrade. Each node registers the ends of the output logs in its journal, and the leader keeps
those of its first registration with this release (`ReleasedLogEnds`). It refuses a cursor beyond all of them, when a consumer opens or commits it. While [any node](bug-released-cursor-refused.md)
has not registered, the error is `UNAVAILABLE` instead of `INVALID_CURSOR`.

This was first rejected, on the guess that the ends are known only once the shards have recomputed their output. But a delivered entry is durable in two journals, also after a crash.

**What has no fix.** The log may have grown past the cursor under an earlier release. Take two cursors with equal offsets: one of the abandoned history, and one that 0.1.0 issued after the restore.
Their bytes are equal, and the disks hold no trace of the abandoned history. No check can refuse the first and accept the second, which must continue after an upgrade.
The case now shows that on the real release, and its control shows the fix.

**Cost.** One record for each node on the controllers. Opening a cursor of 0.1.0 needs the leader.

**Test.** `CursorHistoryTest.releasedCursorBeyondTheOutputOfEarlierReleasesIsRefused`. `ReleasedDataTest` continues real cursors, and has later offsets refused.
