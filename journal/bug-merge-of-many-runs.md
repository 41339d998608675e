# A merge of many spill files exhausted the heap

**Found by** an independent, model-run test, in which a worker with a small heap and 226 spill files ran out of memory. That run was not repeated,
so it may have had another cause.

**Symptom.** With a heap of 256 MiB and 32 shards, 2.25 GB of waiting rows made 598 files. The seal ended a worker. 154 files passed.

**Cause.** A merge held one decoded block of 256 KiB of each file, outside the memory budget, and all shards merge at the same step.

**Fix.** The files of a node share a quarter of the budget. A merge holds only that share of a block, at least 16 KiB, and reads the block again
for the next part. The order of the rows does not change.

**Rejected.** Merging in several passes needs disk space in the step that is to free it.

**Cost.** None while the blocks fit, as 256 do for each GiB of heap. Beyond that, a block is decoded up to 16 times: the step above took 120 s
on a loaded machine. The heap still grows by 16 KiB for each file.

**Test.** `RowBufferTest.mergeOfManyRunsRetainsLessThanTheirBlocks`.
