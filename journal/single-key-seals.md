# A million sealed keys

## Problem

After 100,000 seals of single UUID keys no producer could join, and after 200,000 none could open. A UUID is two intervals
and 66 encoded bytes. The whole map was copied into the joiner's floor, the membership history and the log's record, and a
metadata change is limited to 16 MiB. Every mark also copied the whole map on the producer, three ingest nodes and the leader,
and every step did so on every node.

## Options

| Option | Why not, or why |
|---|---|
| Hash the keys | Loses precision, and ranges of strings |
| A denser encoding and larger limits | Halves the size at best. Each open of each of 120 logs would still put 33 MB through Raft, whose messages share a connection with heartbeats |
| Blocks stored once in the metadata and referenced by hash | Every message and the journal would need to resolve references |
| Store the closed region once, and leave it out of every other state | Chosen. The metadata already holds it on every node, and no stored format changes |

## The design

- `SealMap` is a list of immutable blocks of 32 to 64 intervals, with the key bytes of a block in one array. A merge reuses a block that lies within one interval of the
  other map, or that both share.
- `omitKnown` replaces closed keys by the map's least time, not by "open". With `getAdvanceOver`, a seal of everything after a
  million single keys was the complement of those keys: a 66 MB step.
- Ingest checks an entry against the pruned marks and against the closed region, if the entry is at or after the offset that
  steps have awaited. An earlier entry is committed, and may lie in the region.
- A producer cannot prune by itself, because it does not follow steps. It sends its new marks to the leader, which returns
  the part that is not closed. That remainder is what a roll carries, and its limit bounds every message.

## What real processes showed

The first version passed in the simulator, and reached 854,000 UUIDs on ten processes of 1.5 GiB, on a machine with twice as many
runnable threads as cores, with 17 leader changes. I blamed the collector and packed the keys, which cut the live heap from
450 to 300 MB and changed nothing else. The allocation profile showed 2.8 GB of metadata snapshots. A controller received steps lazily while it
followed, so on becoming the leader it replaced its published copy and lost its deltas. Every node that was one step behind then needed an 85 MB
snapshot, whose encoding cost the next election. Followers now publish the commands that they apply.

## What it costs

A producer that is far ahead of another is refused at 4 MiB of unclosed keys. Holding more would need those marks in several
metadata changes, and a recovery protocol that pages them.

`SealLimitTest` closes 600,000 scattered keys with two producers, then rolls a log, changes the leader, restarts a producer and adds
one. No metadata change exceeds 2 MiB.
