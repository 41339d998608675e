# Step markers expire the cursor of a quiet sink

Case: `markers-expire-quiet-cursor`, which a model-run review suspected.

**Symptom.** A cursor without a subscription gets `CURSOR_EXPIRED` after the sink's retention, although no record follows it. Nothing is skipped silently.

**Cause.** The log of a sink that a later sealed stage reads has a marker for each step. Retention deletes markers like records, and a reader sees only the truncation offset.

**Fix.** A `RecordEnd` is the offset after a log's last entry with rows, and that entry's checksum. It is in the checkpoints, the reports, the retention samples and the
truncation record. A consumer skips deleted entries if its cursor's last rows match it.

**Rejected.** Keeping the markers would let a quiet sink grow without bound. The offset without the checksum would accept a cursor from a history that a restore has abandoned.

**Cost.** A CRC of each output entry, and about ten bytes for each log in those records and in votes. Throughput was not measured.

**Second fix.** The end of a replaced version's log had no `RecordEnd`, so markers after its last retention sample still expired a cursor. Each `LogEnd`
now has one. Replicas vote only on the offset and the hash, because after an upgrade one may know the last rows and another not; the most precise value is kept.

**Third fix.** No `RecordEnd` existed for rows that an earlier release wrote; an upgrade from `b34eadf1` on real processes confirmed the expiry. Before the leader truncates such entries of a sink,
it now reads them backwards to the last rows (`LegacyRecordEnds`). A scan by the workers would miss the logs of replaced versions. Rows that the earlier release has already deleted have no
checksum, so a cursor at or after its truncation offset skips the markers without a comparison. It was accepted without one while they were retained.

Such a truncation waits for the read, about one round of 1 s. If the replicas report the log but do not serve it for 60 rounds, it proceeds, because a full journal may depend on it.

**Test.** `QuietCursorTest`, `LegacyRecordEndTest`, `LogCursorTest`.

## Related leads

| Lead | Result |
|---|---|
| A repeated `credentials rotate` hides the earlier `node.pem` from a revocation | [Fixed earlier](bug-overwritten-node-credential.md) |
| A power loss undoes a rename | None found by reading: each rename of durable data is followed by a sync of its directory, and the simulator drops unsynced names. See [library assumptions](library-assumptions.md) |
