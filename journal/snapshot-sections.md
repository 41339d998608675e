# Snapshot sections

## Problem

A snapshot of 0.1.0 was a dump of the engine's private layout: buffers in the order in which the engine had created them, and slots as raw
words. Only the same plan, with the same shard count, could read it. A replacement must restore a component from any old shards.

## Key groups or hash ranges

The first proposal was a fixed number of key groups, with one section for each component and group, and lanes as runs of groups.

| Option | Result |
|---|---|
| Lanes become runs of key groups | Not built. The lane of a key decides the order of output, and a deployment of 0.1.0 must reproduce its committed bytes, so the old lane hash has to stay. That would be two lane functions |
| Keep the lanes, and bucket each block by key group when it is written | Not built. It adds a hash and a sort to every checkpoint. Nothing would use the groups: replicas transfer whole files, spill files mix all keys, and three shards do not end on group boundaries, so a restore must filter by key anyway |
| **A shard is a range of the hash; a section covers the shard; the restore filters by key** | Chosen. Any two shard counts work. Going from n to m > n shards, each new shard reads m / n times what it keeps |

Incremental checkpoints or state on disk will need a smaller unit than a shard. Sections are already framed and self-describing, so a
key range can be added to one without changing the others.

## What had to become independent of the plan

- **Shared buffers.** The mask of a buffer had one bit for each filter, and none for a reader of the whole stream. A new component that joins
  a sort would have read rows from before the barrier, with fields missing. The mask now has one bit for each reader.
- **Speculation.** A threshold's state contains unsealed rows, and which ones differs between replicas. Taking them out before each checkpoint
  would make a job with hourly marks sort half of its rows. They are stored as a section of their own, and the restore takes them out.
  That is why a threshold that gains an aggregate cannot keep its state. A group that is restored without the bounds that the new `when` needs is
  flagged, and all its rows are sorted until its window closes.
- **Shared tables.** Each component writes only its own fields. A presence flag keeps an aggregate from emitting groups that only its threshold had.
- **String pools.** Two shards give one string different codes. A section lists its pool, and the restore translates.
- **Held output.** Row numbers of two old shards collide, so ties are broken by all fields.
- **Inherited order.** Such a stage is sharded by its upstream's key, not by its own gate. The plan now names its copies of that key.

The reader of 0.1.0 snapshots replays a component's declarations through the old allocator to find the old positions, and produces the same
sections. It keeps no old engine.

Besides the recorded data directories, it was checked once against the engine of 0.1.0 itself: 593 random pipelines ran there with spills and
restarts, and every engine's calls were replayed on the new one. All 7,701 snapshots, with 4,174 spill files, opened, and all 117,057 output batches had the same bytes.

## Speed

For the card stage of Pivara, with 7.5 million keys, on a loaded machine, in ns per key:

| | Write | Restore |
|---|---|---|
| Pages in the order of their allocation, two tables | 23 per table | 275 per table |
| The same order, one shared slot | 40 to 80 for both | 215 for both |
| Pages lane by lane | 52 to 84 for both | 140 to 180 for both |

A quarter of the last figure is the allocation of pages. Sizing the indexes in advance, and inserting without a lookup, were not tried.

## Window state without steps

A producer that stopped sealing for 30 s made an aggregate by key and second open windows until every worker ran out of memory. Stopping the input
would deadlock, because the next step needs that producer's whole backlog. Folds therefore buffer the rows of later windows.

The first rule considered, "fold only windows that are not later than the latest open one", fails: once a step has freed a window, a current row opens a
late one, and the backlog then fills all windows in between. The rule is now "only the two earliest open windows". Partial results and speculating thresholds are
not covered, because neither has a form that can wait in a buffer and be restored by name.
