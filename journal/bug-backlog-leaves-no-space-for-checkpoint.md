# After a backlog, no checkpoint fitted beside the journal

Case `backlog-leaves-no-space-for-checkpoint`, from an independent model-run test.

**Symptom.** With `worker_count`, disks of 768 MiB and 150 MiB of state, a pause of the workers for 15 s stopped the pipeline for good. The status advised raising `disk_budget`.

**Cause.** The journal left space only for a worker role of its own node. Several workers each counted only their own last checkpoint.

**Fix.** The nodes of a file system [publish their claims](disk-claims.md), and a replica checkpoints a backlog in parts that fit. The alarm states the files and the claims of all workers on the disk.
A failed download of a checkpoint is repeated with a backoff, and claims the space that it lacks. A replica that can replay gives up a copy that does not fit.

**Cost.** Earlier backpressure on a shared disk.

**Test.** `ShortDiskTest.backlogLeavesSpaceForTheCheckpointsOfAllWorkers`, `DiskClaimFilesTest`, `StateTransferTest.replicaWithoutSpaceForACopyAbandonsItAndKeepsReplaying`.
