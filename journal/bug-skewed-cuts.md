# Restored cuts named entries that their source had lost

Case: `skewed-ingest-copies-stall-stage`. It was derived from the code, with the fix for [skewed backups](bug-skewed-backups.md).

**Symptom.** The ingest nodes of a cut log were copied later than those of its source. After the restore, the ordered stage waited, while the status reported health,
until the producer had filled the offsets with new events. It then applied the old cuts to those. If a later copy had truncated or read the output, new records at those offsets could be skipped.

**Cause.** A cut identified its input by offsets, which the next epoch issues again.

**Fix.** A cut holds a `LogDependency` for each written log that it advances, and for the cuts behind each ordered input. A shard that reaches a cut with a lost dependency stops
with a `data loss` alarm, which names the log and the remedy. It waits if it has received an epoch that its metadata lacks, because entries can arrive before the record of their recovery.

Such a copy is no backup by the manual, and the stage does not continue from it.

| Option, not built | Why |
|---|---|
| Clamp the cut to the recovered end | The stage would continue with other output at the same offsets, which a later copy of a reader or of the controllers would skip |
| End the cut log before that cut | Its recovery would have to wait for those of all inputs, and workers have read the cuts by then |
| Ingest nodes register dependencies, as workers do | It refuses a node that may hold the last copies of other logs. Peers that copy the cuts would register nothing |

**Cost.** About eight bytes in a cut, and a metadata lookup in each shard, for each log that the cut advances. Throughput was not measured. If the controllers fail just after they have begun an epoch,
a replica that lacks its record and has an earlier cut of that log to apply waits for them.

**Limits.** Cuts of earlier releases have no dependencies. Nor has an output placed `none`, whose later copy keeps records of lost events.

**Test.** `SkewedBackupTest.laterCuts*`. No test covers the dependency on an ordered input.
