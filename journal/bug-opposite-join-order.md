# A standby that took a join's burst in the opposite order exhausted its heap

**Found by** a review of [an earlier fix](bug-unbounded-arrival-output.md). Partly open.

**Symptom.** A worker with 512 MiB was paused for 1.6 s, while 4,000 rows of one key arrived on each side of an inner join. It then ran out of memory.

**Cause.** It produced the pairs in the transposed order of the log. A standby keeps a hash of each row of the log that it has not matched, and
had to read nearly all 16 million to match its first few thousand.

**Fix.** A standby stops reading the log at a limit that follows its heap. It then copies a peer's
checkpoint, which has the pending output in the log's order. It reports no progress meanwhile, so that a second replica does not rely on it.

**Failed.** The first attempt passed in the simulator and not on real processes. It lifted the limit after 1 s without a peer's report. The
standby could also still replace the writer as too slow, and load its spilled output to answer queries. It was not isolated which of these mattered.

## With the third replica down

A model-run follow-up found no result within 95 s, where a worker had run out of memory before the first fix.

**Cause.** The rows that the writer needs confirmed are spread over all of the standby's spilled output. The standby loaded more and more of it, and sent all
its hashes again after each query, so the writer spent its time rebuilding a table of millions. A build without the first fix showed the same stack, and
then ran out of memory. So the first fix did not cause the stall.

**Fix.** The limit now also applies to that search, and without a third replica. Both replicas spill the burst and compare their digests, which lets the writer
install a checkpoint. The standby copies it, and confirms in the writer's order. A standby that has stopped matching the log sums the hashes of the rest
(`LogHashScan`), because digests are comparable only at one log offset. If no checkpoint is offered for 30 s, as with a full disk, the limit is lifted as before.

**A sibling.** After a restart of all workers, the new writer read the whole log ahead of its own output, and ran out of memory, apparently with the same order.
It now pauses the log as a standby does. That was checked on real processes only: a simulated test passed without the change, and was dropped.

## Still open

The writer has no limit. If it recomputes a mostly committed burst in the opposite order, as after a restart of all workers, it keeps a hash of each committed row.
No checkpoint has the log's order then. A fix needs the writer's input order in its log, or a difference on disk. Neither was built.
This follows from the code: three restarts of all workers did not show it, so it has no case.

**Cost.** One copy of a checkpoint. With the third replica down, output pauses while the burst is spilled and copied: 13 s for 16 million pairs on a loaded machine.
Bursts that exceed the limit but would fit the heap now take that path too.

**Test.** `OppositeJoinOrderTest`.
