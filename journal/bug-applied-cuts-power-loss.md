# A power loss erased the dependency of an ordered output

Found by an independent, model-run test, which saw `applied-cuts` reported as corrupt after power losses. The simulator then reproduced the effect.

**Symptom.** Workers lose power, or their volumes are snapshotted, and the ingest nodes return to earlier copies. The [dependency](bug-skewed-backups.md) of output beyond the checkpoint was gone, so the cut log was not blocked.
New events were acknowledged, and all three replicas then stopped as "not deterministic". No wrong record was delivered, because a stored entry is never replaced, but the alarm named the wrong cause and remedy.
A power loss alone loses no cut, and had no effect.

**Cause.** The output was synced in the journal, and its dependency was written to another file without a sync.

**Fix.** The dependency is the journal's watermark of the shard's first output, so the sync before each vote covers it. The file of earlier releases is still read.

**Wrong guess.** The first test passed without the fix: its workers had taken a checkpoint, whose manifest has the dependency too.

**Rejected.** Syncing the file adds a sync to each vote. Storing a later offset in advance would refuse healthy disks.

**Cost.** One small journal record for each applied cut, in place of a file write. Throughput was not measured.

**Test.** `SkewedBackupTest.laterWorkersWithoutACheckpointBlockTheCutLog`.

The watermark is a change of the journal's contents, so it is written only from feature level 5. Until then the file is, which a node of 0.4.0 reads.
