# Step markers expire the cursor of a quiet sink

Partly open. Case: `markers-expire-quiet-cursor`, from a lead of a model-run review.

**Symptom.** A cursor without a subscription gets `CURSOR_EXPIRED` after the sink's retention, although no record follows it. Nothing is skipped silently.

**Cause.** The log of a sink that a later sealed stage reads has a marker for each step. Retention deletes markers like records, and a reader sees only the truncation offset.

**Fix.** A `RecordEnd` is the offset after a log's last entry with rows, and that entry's checksum. It is in the checkpoints, the reports, the retention samples and the
truncation record. A consumer skips deleted entries if its cursor's last rows match it.

**Rejected.** Keeping the markers would let a quiet sink grow without bound. The offset without the checksum would accept a cursor from a history that a restore has abandoned.

**Cost.** A CRC of each output entry, and about ten bytes for each log in those records and in votes. Throughput was not measured.

**Still open.** The end of a replaced version's log has no `RecordEnd`, so markers after its last retention sample still expire a cursor. Replicas vote on
that end, and theirs can differ after an upgrade, where one knows the last rows and another does not. No fix was tried. A cursor also expires as before if an earlier release
wrote the rows before it. A subscription avoids the error.

**Test.** `QuietCursorTest`.

## Related leads

| Lead | Result |
|---|---|
| A repeated `credentials rotate` hides the earlier `node.pem` from a revocation | [Fixed earlier](bug-overwritten-node-credential.md) |
| A power loss undoes a rename | None found by reading: each rename of durable data is followed by a sync of its directory, and the simulator drops unsynced names. See [library assumptions](library-assumptions.md) |
