# Accounting for all writers of a disk

## The problem

Each writer compared the free space with its own reserve. An ingest node knew of a checkpoint only if the worker was a role of the same node, and then only of the last one. Marks and recoveries checked nothing.
Five cases of an independent model-run test stopped a cluster for good that way, and an overload on nine servers ended three processes.

## Sharing the numbers

| Option | Result |
|---|---|
| Each worker allocates a file of its checkpoint's size | Not built. It needs no discovery, but Java has no `fallocate`, zeros would double the disk traffic, and a copy-on-write file system reserves nothing |
| Through the controllers | Not built. They do not know which directories share a file system, and the disks must stay safe without a leader |
| A 48-byte file in each data directory | Chosen. All nodes of a host have sibling directories, an overwrite needs no space, and the claim of a paused or crashed worker stays |

Nodes that cannot see each other's directories, as in containers with separate mounts of one file system, are not accounted together.

## What is claimed

The heap of the changed state bounds its encoding, but was 5.6 times the file in one simulation. As the only measure it would stop a cluster that has enough space. So the last file counts with its size, and only the growth since with its heap.

A claim does not cover state that a backlog has yet to cause. Leaving half of the disk for that was rejected, because it halves the outage that a small disk can buffer. A journal instead leaves the workers' unused cache and half of their files,
up to half of its own events. For the rest, a replica checkpoints a backlog in parts.

Spills leave space for the largest checkpoint, not for the sum. A replica inside a step cannot take a checkpoint, so with the sum two of them would wait for each other.

## Leading producers

Equal parts for all logs would give one busy producer among 1,000 idle ones a thousandth of the disk. A limit on all bytes since the last step would stop a sequential backfill that only feeds a small aggregate.
So only bytes that are really stored count, in the journal and on the workers, and each gets half of its space.

## Wrong guesses

- Dividing the spill space by the number of nodes, against simultaneous spills. The reserve for compactions was then divided too: a shard waited for good with 1.7 of 7 MiB free. Each spill, eviction and merge is now bounded instead.
- That an eviction may ask for its whole heap size at once. One that needed 0.4 MB of 1.4 MB asked for 1.8 MB and never ran. It now evicts in parts.
- That workers may read on whenever a journal stops a lagging producer. Under plain overload on real disks of 400 MiB that is always so, and the leading producers' rows took 192 MiB: the cluster stopped at 6.4M of 36M events. Journals now count the workers' waiting rows toward the lead.
  In that run, two journals also took 111 MiB for 47 MiB of entries, so small disks get files of 4 MiB. And replicas kept trying to copy checkpoints for which they had no space, instead of replaying.
- That checking the space before a fetch is enough. Sixteen replies overfilled a small disk, so each reply is checked too.

## Cost

- On a disk that it shares with workers, a journal gives backpressure up to a third earlier.
- Producers that lead get backpressure at half of `disk_budget`. That includes all producers while no controller leads.
- Each node takes 4 MiB for its start, and an idle journal measures its disk every 100 ms.

## Not solved

State that outgrows its disk still waits, with an alarm. The limit is lower than it should be if a backlog shares the disk: the journal holds input that cannot be truncated, and an eviction must leave half of the runs' size for compactions.
`ShortDiskTest.backlogLeavesSpaceForTheCheckpointsOfAllWorkers` showed it, and its keys were reduced from one for each 250 bytes of disk to one for each 400. [A later change](short-disk-compaction.md) restored them and raised that limit.
The lead of a whole source, or of rows that pass an earlier stage or a sequencer, is not limited if the workers have disks of their own, or hold it as the state of a join.
Raft's files are not claimed: they only have the last eighth of the reserve to themselves.
