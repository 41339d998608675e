# A checkpoint that freed obsolete files replaced the settled one at a barrier

**Found by** a model-run review of [the fix for expired state](bug-expired-state-stays-on-disk.md). Release 0.4.0 does not have it.

**Symptom.** In a test of `Checkpointer` alone, the manifest lost its `settledComponents` although no input had been processed. It was not seen on real processes: it needs a compaction that ends after the final checkpoint, while the worker's journal has no credit.

**Consequence, from the code.** No wrong answer, because the next version tests the list (`FinalCheckpoint.isUsable`). But it deletes a checkpoint that fails the test. If every replica had replaced its own after reporting it, the shard's state was gone.

**Cause.** A replica without new input takes a checkpoint when only the installed one still names some files. That checkpoint settled nothing.

**Fix.** A checkpoint at the position of the installed one settles the same components again. Forbidding it during a switch was rejected: the other shards of a short disk may need the space to reach the barrier, and the switch point of a corrected jar needs the same protection.

**Cost.** One more settlement, which finds no work.

**Test.** `CheckpointerTest`.
