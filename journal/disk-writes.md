# Bytes and syncs on the disk

## Problem

On nine servers, `pivara` wrote 290 to 323 MB/s in 9,000 to 10,300 requests a second, for 98 MB/s of entries. The target was 1.3 bytes for each byte. **It is missed**; see the last section.

## Method

A third of that cluster on one machine, so that each node has the same load: 666,667 events/s, 40 producers, 6 ingest nodes, 12 workers, `memory=3GiB`. Its data is on a loop-mounted ext4 of its own, whose `stat` file gives the device's figures.
A preloaded library logs each `pwrite`, sync, rename and unlink with its path. `strace` stopped every system call, and put the pipeline 27 s behind.

Counts do depend on the machine's load here: the checkpoint interval is a multiple of a wall time, and was 19 s instead of 7 s at a load average of 130. The figures below are from three alternating pairs of verified runs on an idle machine, seconds 40 to 65.

## By cause

| For 32 MB/s of entries | Before, MB/s | After | Syncs a second, before | After |
|---|---|---|---|---|
| **Device** | **101, 121, 110** | **80, 75, 76** | 1,665, 1,713, 1,781 | 1,602, 1,548, 1,608 |
| Ingest journals: records | 32 | 32 | 1,270, 1,222, 1,332 | 1,101, 1,127, 1,150 |
| Their partial pages, written again | 5.2, 5.0, 5.5 | 4.5, 4.6, 4.7 | | |
| Zeros ahead of a growing journal | 0, 3.9, 4.8 | 2.1, 0, 0 | | |
| State files | 49, 62, 53 | 30, 26, 28 | 72, 83, 75 | 76, 65, 68 |
| Of those, the cards | 33, 48, 36 | 21, 18, 20 | | |
| The merchants' aggregates | 9.1, 10.2, 10.3 | 1.2, 1.0, 1.0 | | |
| Manifests; directories take twice as many syncs | 0.2 | 0.2 | 54, 60, 55 | 67, 57, 59 |

The rest did not change; it is from one run on a busy machine.

| Cause | MB/s | Syncs a second |
|---|---|---|
| The file system's journal and metadata, as the remainder | 9 | |
| Spills that a checkpoint keeps; the others are deleted before they are written | about 2 | 9 |
| Workers' journals | 1.1 | 185 |
| Raft | under 0.5 | 37 |
| `history-position` | 0.1 | 21 |
| The span cache, runs, `applied-cuts`, `disk-claim` | 0 | 0 |

The device counts each flush as a write too, so a sync is two requests.

## What each change gained

They were measured together, but each has a counter of its own.

| Change | Its counter | Cost |
|---|---|---|
| Fold the rows in lanes before a checkpoint. Up to a million raw rows waited there, and each checkpoint wrote them again | The merchants' state file: 5.7 to 0.52 MB | The replica pauses while it folds them, instead of while it encodes them |
| Store a column that repeats another as a reference (`DerivedColumns`). Both card components keep an event time beside the last access of their expiry | The cards' state file: 23-26 to 16.2 MB | A new kind of block, from feature level 5 |
| Wait up to 10 s instead of 5 while a checkpoint would exceed an eighth of its input. Cheaper checkpoints would otherwise just come more often | The cards' interval: 6.5-8.6 to 9.4-10.7 s | See the next section |
| Input has stopped after 1.25 s, not 0.8. Ten stages behind seals of a second took urgent checkpoints, at a third of the interval | None: the count stayed at about 60 a second, because the node's cheaper checkpoints shortened the ordinary interval of all small shards | A shard that is blocked indirectly checkpoints 0.45 s later |
| So that rule counts 64 KiB for a checkpoint's syncs too | Made after the runs above. Together with the row before, at 20,000 events/s on three workers, in three pairs side by side: 20.1, 20.6, 20.5 to 11.2 checkpoints a second. With all changes, that device wrote 7.2 MB/s instead of 11.4 | Truncation under a light load comes every 10 s |
| Free journal files stay unless the disk is short of what the entries could cause. The workers' claim includes their unused caches, which exceeded a disk of 6 GiB, so three of four files were deleted and grown again | `main` at 1.5M events/s, for 78 MB/s: 90, 92, 91 to 83, 83, 83 MB/s; 936 to 790 requests; 63 to 2 discards a second | A worker that grows fast waits for the deletion of a file every 100 ms |
| Copy a file's records forward once at most 1/64 is live. Cuts and sinks' entries pinned every file, so each journal of the nine servers was 2.1 times its entries | Only `FileJournalTest`; on real processes, the zeros end earlier | At most 1/64 more bytes |
| Sporadic output and heartbeats wait for the next periodic group commit, for at most 10 ms | Ingest syncs: 12% fewer | Up to 10 ms for each written output. Holds took 814, 825, 831 ms (p50) against 828, 825, 829; in `realtime` 75, 78, 76 against 81, 79, 79, with a p99 of 111, 110, 112 against 117, 108, 104 |

The acknowledgement's p50 was 9.9, 11.2, 10.6 ms against 10.6, 10.3, 10.9. CPU time varied more with the host than with the change.

## The interval against the recovery

**The recovery was not timed with these changes.** On a busy machine the checkpoints' wall time sets the interval, and the idle one was not available again. The table is computed from the sizes above, and from the [recovery's](power-loss-recovery.md) estimate that each second of the oldest checkpoint's age delays current outputs by 1.25 s.

| Interval of the cards | Oldest checkpoint | Device bytes for each byte of entries | Outputs are current |
|---|---|---|---|
| 6.5 to 8.6 s, before | 8 to 11 s | 3.1 to 3.8, measured | |
| **10 s** (`MAX_INPUT_WAIT_FACTOR` 2) | 12.5 s | 2.3 to 2.5, measured | 2 to 6 s later |
| 20 s | 25 s | about 1.8 | about 20 s later |
| 30 s | 37.5 s | about 1.6 | about 35 s later |

The factor is 2 because a recovery has a target too, of 24 s.

## Options that were not built

| Option | Why not |
|---|---|
| Write only the partitions that have changed | Cards are uniform, and a tenth of them changes each second. A delta of 10 s has 63% of the table, and a restore would read several |
| Replicas take turns, and a starting replica copies the newest checkpoint | A third of the bytes at the same age, which would give about 1.6. Two of three replicas would copy after each power loss, from peers that have just started |
| A least time between the producers' syncs | Their batches arrive in about two groups each 10 ms, and in more on a disturbed host. One sync in 10 ms would add about 3 ms to an acknowledgement of 10 |
| A manifest without a rename | Two of a checkpoint's four syncs, which are under a tenth of all; it needs a new layout |
| No zeros | They are written only while a journal grows, and save a commit of the file system for each group |

## Wrong guesses

- That a card's region, a string, made its checkpoint large. It already is a code of two bits.
- That the span cache writes in the steady state. It was empty on all nodes.
- That two of five syncs would go with the sporadic output. Many of those writers send twice within 25 ms, and a disturbed host has no periodic sender.

## What stands in the way of 1.3

Entries and their partial pages alone are 1.15. The cards have 16 MB on each of 36 replicas, and most change within any interval, so the 0.15 that remain would allow one checkpoint in 40 s and nothing else. Every second of a checkpoint's age is replayed after a power loss.
