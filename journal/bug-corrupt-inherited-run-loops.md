# A corrupt inherited run restarted a restore forever

**Found by** CI: one seed of `LookupSimulationTest` never ended, after an unrelated change had shifted its timing.

**Cause.** A new shard discards the copy of a predecessor's checkpoint in which it finds a corrupt file, and restores again. Only the reading of each snapshot reported such a file.
The last phase of a restore scans the inherited runs of all snapshots together. A corrupt block that it met was attributed to no copy, so nothing was discarded, and each restore failed at the same block.

**The first fix lost state.** It discarded all copies that the restore had read, on the assumption that peers have them. An independent model-run test flipped one bit on each of three workers, each in another shard, and merged the shards.
Every worker deleted its replicas of all three parents before it had copied any, and the stage's state was gone. The copies on a node that held the parents are not downloads: they are the replicas themselves.

**Fix.** A run's name contains the hash of its contents, and a successor's link keeps it. A copy is discarded only if its manifest lists the run that was found corrupt, whichever phase read it.
That also corrects the reading of one snapshot, which can touch the runs of another and blamed its own.

**Test.** `CorruptInheritedRunTest`. Its merge of sessions failed with the first fix.
