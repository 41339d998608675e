# Cursors after a restore

## Problem

A cursor held one offset for each log, and a sink id derived from the cluster's credentials. After a restore from older
disks the sink id still matched. The consumer waited at offsets beyond the ends of the logs, and once they had grown it
continued there and skipped the records in between.

## Options

| Option | Finds | Misses or costs |
|---|---|---|
| Refuse a cursor beyond the end of its log | A restore before the logs have grown | Everything later. It can also refuse a valid cursor: two replicas may both report less than a third has delivered |
| The checksum of the last entry | Most divergences | In a sealed output the last entry is usually a step marker, and equal markers at equal offsets are likely |
| The checksum of the last entry with rows, and the markers after it | Every divergence but one that ends in the same records | Reads up to 2 MiB for each log at every opening, and the gateway opens a consumer for each request. Cannot tell a short log from a slow replica |
| The running hash of computed logs | Every divergence | Written logs have none, and the feed protocol would have to carry it |
| A random timeline for each leader, as PostgreSQL's after a recovery | Every restore from stopped nodes, at once | A copy of running nodes, if the cursor was read before the next metadata change |

## Decision

The last option and the third. A restore elects a leader, so a cursor of the latest timeline needs no comparison, and
the gateway pays nothing. The records are compared only for a cursor whose timeline has ended, once. Each half has a case in
`CursorHistoryTest` that the other cannot decide.

A consumer that stays connected keeps a metadata version above the restored one, so it never learns of the new timeline.
It asks the leader once a second. That alone left a few seconds in which it could skip records before it failed, or any time while it could not
reach the leader. So each chunk names a timeline of its server, and a consumer drops those that its metadata lacks. A stream keeps its first
timeline, so only streams that open during a leader change wait, until the consumer's metadata has it.

## What went wrong

The first test left the producers of the lost history running, and the restored cluster then never drained. I guessed that an
old writer's epoch had been issued again. The cause was harmless: the writer told the replicas its committed offset, which the restored
disks lacked, so the log was blocked with `data loss`, as it should be.

The guess described a second, real fault. A writer that had opened after the copy, and could not reach the controllers, shared its segment
number with its successor. The replicas took the first entry to arrive and acknowledged both, so a saved event was replaced by another.
Appends and acknowledgements now carry the writer's id, for nine bytes each. A random segment number would have cost none, but a replica
compares the number with its record's version to tell an early append from a late one.

The test of a consumer that cannot ask the leader proved nothing: it cut the consumer off from the controllers, and its three nodes had all roles.
It now drops only the calls. A worker with outdated metadata could also have opened a stream in the old timeline, and continued it in the new one,
so a node now serves nothing until its metadata lists its own start.
