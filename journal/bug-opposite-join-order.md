# A standby that took a join's burst in the opposite order exhausted its heap

**Found by** a review of [an earlier fix](bug-unbounded-arrival-output.md).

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

**Cost.** One copy of a checkpoint. With the third replica down, output pauses while the burst is spilled and copied: 13 s for 16 million pairs on a loaded machine.
Bursts that exceed the limit but would fit the heap now take that path too.

## A restarted writer

**Cause.** The writer had no limit. If it recomputed a mostly committed burst in the opposite order, as after a restart of all workers, it kept a hash of each committed row.
No checkpoint has the log's order then. In the simulator it kept 126,770 hashes for 160,000 pairs.

**Fix.** Hashes beyond the limit go to a hash table in a scratch file (`UnmatchedLogRows`). Two other places copied all of them. A checkpoint now writes them in
records of 65,536. A standby's stream of confirmations now starts with only those that equal a pending row, and omits later rows that equal an unmatched one.
A corrupt page makes every row count as logged, until the replica restores from a peer.

**Cost.** A read and a write of 1 KiB for each insertion and removal, on the event loop. Without space for spills the hashes stay in the heap, as pending output does.
Three workers of 512 MiB were killed after 11 of 16 million pairs, and restarted in the opposite order. On an overloaded machine, each wrote a file of 247 MiB, and the sink had 16 million records after about 250 s,
against 20 s with the same order. Their event loops paused for more than 5 s at times, and the writer changed about every 6 s while they read the log.

**Tests.** `OppositeJoinOrderTest`, `UnmatchedLogRowsTest`.

## Repeating the writer's order

Two cases remained: a stall of 40 s when no checkpoint could be copied, and a wait for an operator on short disks. In both, a restarted standby chose its own order.

| Option | Verdict |
|---|---|
| Append each input frontier to the log, and always follow it | Not built. Standbys would wait for the writer at all times, and a burst needs its order before its first entry is committed |
| Give the standby one frontier at a time through `BacklogOrder` | Not built. A round trip for each, and the logs of one shard share a driver, so the idle `errors` log would release it |
| Each replica keeps the frontiers around its last 16 chunks that exhausted its credit (`InputOrder`). A starting replica asks for the writer's, and requests them as ranges | Chosen. Without bursts the list is empty, and the cost is one round trip at the start, or 0.5 s if the writer is silent |

A standby that already waits for disk space starts again from its checkpoint, once for each position of the log. The first version did so without asking the writer,
and repeated the 30 s wait for a checkpoint in vain when the order could not be had.

Two bursts of 500 MiB on disks of 700 MiB were delivered 67 s after the start of the case, in its one run on a loaded machine. The paths above remain for a checkpoint that already
holds the other side of a join. Their tests now drop the writer's reply.

## Open: a checkpoint that holds the other side

`BurstWithoutSpillSpaceTest.knownBugCheckpointInOppositeOrderWaitsForDiskSpace` withholds one side from the only standby until it has a checkpoint with the other. It must also withhold the writer's checkpoint, which the standby otherwise copies in time.

| Attempt | Result |
|---|---|
| A standby at its limit of unmatched rows accepts a peer's checkpoint that is behind its own | The shard still waited |
| At a conflict of orders, the standby deletes its checkpoint, copies the writer's and follows the writer's order | The burst was delivered on the full disks. Withdrawn as unsafe |

Truncation counts on a reported checkpoint. Between the deletion and the copy, the writer has the only usable one, so the loss of one disk would lose the shard. A safe form downloads first, and has the controllers withdraw the standby's report before it installs an earlier checkpoint.

## Failed attempt: matching the log against spilled output

It passed its tests, but made `simulate --replace --seeds 22` miss its barrier. The reason is unknown, so it was discarded. It changed no format, and its work grows with the square of the burst.

A `SpillMatcher` in each `ArrivalLog` ran rounds, during which the log was paused. Let `pending` be the produced rows of `OutputDifference` minus the settled ones,
`excess` the unmatched log rows minus `pending`, and `limit` the greater of `maxPendingRows` and the unmatched row limit minus `pending`.

| Phase | Work | Ends |
|---|---|---|
| `IDLE` | The log is read | When own output is pending and `excess` reaches `limit`. A standby starts its first round only after its 30 s wait for a checkpoint |
| `AWAITING_DISK` | None | With disk space, by writing the tail of `SpilledOutput`. It returns to `IDLE` once `excess` is at most a quarter of `limit` |
| `REWRITING` | Each `loadSpilledOutput` replaces the oldest spill file by a newest one, without the rows whose hashes it removes from the unmatched ones, and adjusts the hash sum. Empty files are written too, because load barriers count files. `hasQueuedEntries` is true, because the files are out of order | When each file has been rewritten once |
| `PRODUCING` | `ShardReplica` processes input without credit, if all outputs `canExceedCredit`. New output is filtered likewise before it spills | When `excess` is at most a quarter of `limit` |

After its first round, a replica ignored `isAtLogRowLimit` until its spilled output was empty. Two further changes also affected replicas that ran no round:

- `ShardReplica` set the limit in its constructor. Its first tick is too late, because a restarted replica has read the log by then.
- Received entries were queued, and the limit was checked for each entry instead of each chunk. That was a wrong guess, which did not change the test's result.

The test crashed all workers after three quarters of 160,000 pairs had been delivered, and restarted two or three, with both orders of the sources. It required each pair once,
and that a new metric of unmatched log rows stayed below a third of the pairs.
