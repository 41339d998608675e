# A corrupt inherited run restarted a restore forever

**Found by** CI: one seed of `LookupSimulationTest` never ended, after an unrelated change had shifted its timing.

**Cause.** A new shard discards the copy of a predecessor's checkpoint in which it finds a corrupt file, and restores again. Only the reading of each snapshot reported such a file.
The last phase of a restore scans the inherited runs of all snapshots together. A corrupt block that it met was attributed to no copy, so nothing was discarded, and each restore failed at the same block.

**Fix.** If no copy has been reported, `Predecessors` reports all that the restore has read. They are on the node whose disk is damaged, and are copied again from its peers.

**Cost.** Intact copies on that node are downloaded again too.

**Test.** Only that seed, which a later change of timing can move away from the fault. There is no directed test.
