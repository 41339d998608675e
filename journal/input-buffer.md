# Input that waits at a worker

## Problem

Three workers of 256 MiB had 96 replicas each: four components and two lookup tables, with 16 shards. They started with a backlog of 1.5 million rows of 180 bytes, and one exited with `OutOfMemoryError` after 45 s.
Its heap had 97 MiB of chunks against 48 MiB of credit, and 36 MiB of decoded entries that waited for their cut.

Credit cannot bound either. A stream must get one chunk to advance, whatever its window is, and a chunk has at least one log entry. A cut takes a chunk's entries log by log, so the others wait.
The readers of entries, which are lookup tables and the standbys of an `ARRIVAL` output, also borrowed up to 2 MiB for each stream from no pool.

## Options

| Option | Assessment |
|---|---|
| Smaller chunks for small windows | Tried [earlier](memory-pool.md): 45 to 36 MiB. One entry is the least unit, and all shards share a span |
| Divide entries into row ranges | Not built. Offsets, checkpoints and failover would all need a position within an entry |
| A few permits for the node, and no credit for the other streams | Not built. A shard that waits for its output holds its permit, and the shard that would read that output needs one. Revoking a permit means reading again, and current streams would pay a round trip for each chunk |
| Write what exceeds the limit to scratch files | Chosen. No wait is added, and no message changes |

`InputBuffer` holds chunks, ordered entries and the rest of a join's chunk. It uses the scratch files of the span cache, at 1 MiB each, because one waiting record retains its file.
A replica whose file is corrupt restarts from its own checkpoint, and a paused subscription reads again from its offsets. Without spill space, input stays in the heap as before.

## What failed

The first version had fixed limits of 48 and 16 MiB. No worker exited in 200 s, but the old generations stayed 96 to 100% full, and the backlog hardly advanced: the state cache had already shrunk to nothing.
The limits now shrink with that of the waiting rows, down to a quarter.

## Results

Each pipeline had 96 replicas on each of three workers of 256 MiB, and that backlog. All delivered every row of the checked sink, in one run each on four to ten cores of a machine with a load average above 100.

| Stages | Fullest old generation | Duration |
|---|---|---|
| The first case: one of each mode, and two tables | 97% | 360 s |
| Six `ORDER` | 82% | 95 s |
| Six `ARRIVAL` | 92% | 150 s |
| Four joins, one `SEAL` and one `ARRIVAL` | 87% | 145 s |

A replica still has a cost that no pool limits: in a dump, 0.5 MiB for a table and 1.8 MiB for an `ARRIVAL` shard, most of it the output of one chunk. So some larger number of replicas exhausts any heap.

## Tests

`SmallHeapTest.backlogOfManyShardsEndsNoWorker` ended a worker before the change. `InputBacklogTest` checks the bound, corrupt files, and that nothing remains buffered.
