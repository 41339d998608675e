# Compaction on a short disk

## The problem

With one key for each 250 bytes of disk, whose state is a third of it, `ShortDiskTest.backlogLeavesSpaceForTheCheckpointsOfAllWorkers` stalled for good in 4 of the seeds 4 to 19: 5, 11, 13 and 19. Each has one shard whose state exceeds its memory.
Seed 5 had 2.6 of 10 MiB free: an eviction had to leave half of the runs' size for a compaction that was not due.

## Attempts, each on top of the last

| Change | Of these four, still failing | What the dump showed |
|---|---|---|
| Smaller merged files on a short disk, and a reserve of the four largest files | 11, 13; 19 not run | Runs held twice the state. Replicas stood within a chunk, so no checkpoint could free the inputs of their merges |
| An early merge of all runs; a chunk may overcommit memory as a step may | 11, 13, 19 | Merges within the chunk had taken all space and freed none |
| Merges take half of the space between checkpoints; obsolete files count as the reserve | 11, 19 | Evictions outran the merges: 7.7 MB of runs for 2.9 MB of state. The second half was removed |
| The reserve is one file of each run plus half of the newer runs; eviction into it as a last resort | 13, 19 | A wait for a merge raised the alarm, which fails a drain. Two journals had taken most of the disk |
| No alarm while the files change; journals count the disk's ingest nodes | 19 | No checkpoint during the whole backlog, because evictions kept the heap constant |
| Evicted state counts toward the pause for a checkpoint | 19 | Also 20 and 54, of 42 seeds. One chunk caused more state than the reserve |
| Evictions leave space for the predicted growth of the state file | 19 | Seed 20 stopped earlier. Removed |
| A feed's window is at most an eighth of the spill reserve | None | 54 remains |

The changes were not measured singly.

## Sorting keys filled the disk

In 2 of 50 further seeds a disk ran out of space. The close of a stored window sorts its keys in scratch files, which tested no space. The step now waits with an alarm at 3/16 of the reserve.
Test: `ShortDiskTest.closeOfAStoredWindowWaitsForSpaceToSortItsKeys`. The [index of key seals](bug-seal-index-fills-disk.md) had the same fault.

## A fault of the test

`Sender` took the first of its results for its last batch. With one batch a second that was a seal, and seed 6 of `overloadByUnevenProducersDrains` ended in a `ConcurrentModificationException`.

## Cost

- With less than 384 MiB free, merges write smaller files, so replicas share fewer files.
- Once the free space is less than four times a store's newer runs, a merge rewrites up to eight old bytes for each new one. That was not timed.
- Disks below about 900 MiB get smaller feed windows, down to 4.5 MiB.
- Several ingest nodes on a disk with workers give backpressure earlier.

## Not solved

- Seed 54 stalls within a chunk: the rows in the lanes of an aggregate are applied together, and a checkpoint from the middle of a merge keeps 2.2 MB of obsolete files.
- In seed 115 two replicas wait in the step that closes the window. That step rewrites the window's partitions, so it needs the documented three times the state.
- With state of two thirds of the disk, a backlog stops the shard (`ShortDiskTest.knownBugStateThatFitsTheDiskWaitsBesideABacklog`).

A restart from the checkpoint would free the files of an unfinished chunk. It was not built, because the replica would take the same chunk again.

### Later attempts

With the [faster truncation](bug-simulation-timeout-on-small-journals.md), seed 115 passes, by its changed schedule only. Seed 54 now saves all events, and then waits as 115 did: two replicas begin the closing step with 5 MB of runs for 3 MB of state, on disks of 8 MiB.

| Attempt | Result |
|---|---|
| On a short disk, a replica takes no input or step while it has obsolete files or a merge to do | Seed 54 stopped earlier, with 3 MB in the journals. The cause was not isolated |
| A journal beside workers leaves twice the size of its entries | With state of two thirds of the disk, all events were saved, and the closing step then waited. It also cuts the buffered outage to a third |

Neither was kept. Both remaining cases end in the closing step, which rewrites the window's partitions and cannot be checkpointed in parts.
