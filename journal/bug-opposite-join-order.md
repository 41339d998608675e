# A standby that took a join's burst in the opposite order exhausted its heap

**Found by** a review of [an earlier fix](bug-unbounded-arrival-output.md). Partly open: `opposite-join-order-exhausts-heap`.

**Symptom.** A worker with 512 MiB was paused for 1.6 s, while 4,000 rows of one key arrived on each side of an inner join. It then ran out of memory.

**Cause.** It produced the pairs in the transposed order of the log. A standby keeps a hash of each row of the log that it has not matched, and
had to read nearly all 16 million to match its first few thousand.

**Fix.** While both peers report that they vote, a standby stops reading the log at a limit that follows its heap. It then copies a peer's
checkpoint, which has the pending output in the log's order. It reports no progress meanwhile, so that a second replica does not rely on it.

**Failed.** The first attempt passed in the simulator and not on real processes. It lifted the limit after 1 s without a peer's report, now 5 s. The
standby could also still replace the writer as too slow, and load its spilled output to answer queries. It was not isolated which of these mattered.

**Still open.** A replica that is needed for the quorum, or is the writer, has no limit. If the only two live replicas have opposite orders,
the rows that one must confirm are spread over all of its spilled output. The limit cannot apply there, because nothing would be committed. A fix
needs the writer's input order in its log, or a difference and confirmations on disk. Neither was built.
With the third worker killed, a worker ran out of memory before the fix (1 run). After it, none did, but no total arrived within 95 s on a loaded
machine (2 runs; the cause was not established). The expected-failure case is a race, and passed in its own runs.

**Cost.** One copy of a checkpoint, during which the shard has two voting replicas. If one of them fails then, output pauses for 6 s.

**Test.** `OppositeJoinOrderTest`.
