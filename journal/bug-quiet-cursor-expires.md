# Step markers expire the cursor of a quiet sink

Open. Case: `markers-expire-quiet-cursor`, from a lead of a model-run review.

**Symptom.** A cursor without a subscription gets `CURSOR_EXPIRED` after the sink's retention, although no record follows it. Nothing is skipped silently.

**Cause.** The log of a sink that a later sealed stage reads has a marker for each step. Retention deletes markers like records, and a reader sees only the truncation offset.

**Not tried.** A fix needs the end of the last deleted record in the checkpoints, the reports, the retention samples and the truncation record.
Keeping the markers would let a quiet sink grow without bound. A subscription avoids the error.

## Related leads

| Lead | Result |
|---|---|
| A repeated `credentials rotate` hides the earlier `node.pem` from a revocation | [Fixed earlier](bug-overwritten-node-credential.md) |
| A power loss undoes a rename | None found by reading: each rename of durable data is followed by a sync of its directory, and the simulator drops unsynced names. See [library assumptions](library-assumptions.md) |
