# A producer that had sealed everything still held windows open

**Found by** the simulator, seed 8100008 of `--lookups` at `0851d90f`. The drain returned, and every sealed sink lacked its last windows. They would have closed with the wall clock.

**Cause.** An expired producer may return with current events, so its source closes no time beyond the clock. The leader never expires a member that has sealed everything.
Here the ingest nodes had been paused, and the last seal was saved after the leader had decided on the expiry. The source then followed the clock for good, although that producer could send nothing more.

**Fix.** `SourceProgress` counts only the expired producers that have not sealed everything. Withdrawing the expiry instead would not have repaired the records that 0.4.0 has stored.

**Test.** `FinishedBeforeExpiryTest`. The seed passes too.

**A fault of the harness** showed in the same batch, as seed 8100192 of `--archive`. After a restore, a controller's restart announced the restored truncation again, with the same offsets.
`TruncationMonitor` took it for a new one, before two replicas had reported a checkpoint. It now checks every truncation whose offsets differ from the previous ones.
