# A merge of shards made three corrupt replicas out of single ones

**Found by** an independent model-run test. It flipped one bit in a cold run on each of three workers, each in another shard of a table, and merged the shards. `deploy` succeeded, and within 3 s no replica of the table was left.

**Cause.** A new shard links the runs of its predecessors without reading them. Each replica of the merged shard thus inherited one corrupt run, and the intact copies were retired with their shards.

**Fix.** A shard with several predecessors verifies their runs before it links them. A corrupt copy is discarded and downloaded again, while the peers still have theirs.
A shard with one predecessor has no more corrupt replicas than that had, so a split into multiples reads nothing.

**Rejected.** Verifying in the background, before the new checkpoint counts for the retirement, would not lengthen the pause. It needs a further state in the shard reports, and a replica that has already run on corrupt state would have to find its way back to the predecessors.

**Cost.** The pause of a merge includes one sequential read of the state that the node already held. Downloaded copies are not read again. The cost has not been measured.

**Test.** `CorruptInheritedRunTest`; the merge of a deduplication fails without the fix.
