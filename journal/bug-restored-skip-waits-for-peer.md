# A shard with a skip never started after a restore onto other workers

An independent, model-run test suspected it from the code, but four attempts on real processes missed the window. The simulator shows it if the uploads of checkpoints are dropped.

**Symptom.** After the restore, a sealed or ordered shard delivered nothing, not even its restored output.

**Cause.** A skip makes the shard's archived checkpoint void. While its input is untruncated, the next restore point needs none, but has the output that follows the record.
A replica with such output and no checkpoint may have processed the record, unless the decision lists its node as stopped. The restore kept the lost cluster's node ids in that list, so all three replicas waited for a peer's checkpoint.

**Fix.** The restore lists the shard's new nodes instead. A point has only committed output and current checkpoints, which agree with its decisions. The replicas thus start as they did on the same node ids.

**Rejected.** Requiring a checkpoint for such a point would delay backups, and would not help existing archives.

**Cost.** None; no format changes.

**Test.** `RestoredPipelineTest.skipWithoutArchivedCheckpointIsRestoredOntoOtherWorkers`.
