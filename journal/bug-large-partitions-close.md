# The close of a spilled window with large partitions ended all workers

Cases: `large-partitions-close-ends-all-workers` and `sparse-times-merge-large-windows`. Found by independent, model-run tests of the memory fixes.

**Symptom.** A `top` with 1,000 partitions of 1,000 rows spilled its window. At the seal, all three workers of 160 MiB ran out of heap, and again after a restart.
The same happened with one such partition in each of 1,000 short windows, once those shared a range.

**Cause.** `KeyRangeLoader` sized a range by the mean partition, with at least 1,024 of them. `PartitionCloser` also needed a chunk of 1,024 in memory, because chunks determine the batches that all replicas must emit.

**Fix.** Keys are sampled in proportion to the encoded size of each partition, so adjacent large keys are bounded too. `top` takes a chunk in parts and keeps its unfinished batch between them, so its output is unchanged.

**Cost.** Stored objects count as twice their encoding, so a window with repeated strings can take more scans than before.

**Test.** `OversizedWindowTest.closeOfLargePartitionsNeedsBoundedMemory`. Both cases passed once.

## Other components

**Symptom.** Aggregates, custom components and held output still needed the 1,024 partitions of a chunk in memory. This followed from the code, and a test then showed it.

**Cause.** The assumption that chunks determine the emitted batches was wrong. Each stream and each component's errors have their own `Rebatcher`, and the encoding depends only on the values.

**Fix.** `PartitionCloser` finishes all partitions of a key range, for every component. The special case for `top` is gone.

**Test.** `LargePartitionCloseTest` compares the encoded batches of results and errors with those of an engine that spills nothing. It replaces the comparison of chunk boundaries in `OversizedWindowTest`.

An independent, model-run review added the comparison for a union of two outputs and for a failing filter after the close. `CoalescedWindowsTest` again checks that no call of the finisher spans two windows. Held output has no such comparison.
