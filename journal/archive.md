# Restore points without a pause

## Problem

A backup stopped every node, and a lost site left only the last offline copy. Copies of running nodes taken at different times had given
[wrong results](bug-skewed-backups.md), because checkpoints, logs and metadata have unrelated frontiers.

## Options

| Option | Why not |
|---|---|
| A barrier, as in a replacement | It pauses outputs for seconds, and a point is due every few seconds |
| Archive only sources and metadata, and recompute | The order of `ARRIVAL` outputs and cuts cannot be recomputed, so cursors and numbers would change. State would need all history |
| Copy one replica's files | A node's journal mixes logs whose other replicas differ, and three times the bytes would be copied |
| **Observe effects before their causes** | Chosen. Nothing stops, except the cuts of an ordered cycle for a few round trips |

Only the chosen one was built, so the others have no numbers.

The leader takes archived checkpoints and subscriptions, then the ends of outputs and cuts from the sinks to the sources, then the metadata after a
commit of its own, then the ends of the producers' logs. Whatever is in the point was observed before its causes, so those are in it too.
One replica of each range then uploads it. Checkpoints are copied beside that, from one replica of each shard, whose unchanged runs are reused.

A restore is made to look like a power loss of the whole cluster, which the system already survives: producers' logs are left in recovery with a state
from before their end, and the replicas derive the final state. Reading that state after the metadata would lose marks, which replicas prune by later steps.

The cluster gets a new id, so it refuses old disks. Fencing is one conditional create of the next generation, before the restore lists the points.
The old leader checks the generation after each manifest, and only then confirms a backup, truncates or deletes.

## What the simulation found

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, a log was blocked with `data loss` (1 of 120 seeds) | A truncation that was in flight when the capture began passed a log whose state had seemed unnecessary | The capture starts with a commit, and checks each state against the truncation |
| No restore point for 84 s, with full journals | Restarted replicas report no end until they have recomputed what a peer had stored. That needed space, space needed truncation, and truncation needed the ends | After 1 s the point takes what is committed again, and records how far cursors are valid. The rest is deterministic |
| A producer hung until its timeout (5 of 120 seeds) | It had joined after the point, and an unknown log looks like an outdated leader | The leader commits, and then fences it |
| No restore point while shard counts changed back to back | New shards need checkpoints first | Not fixed: truncation waits for a gap. The scenario pauses its changes |

The first guess for the hung producer was its roll. It never rolls: it asks for advice first.

## Resends

A wall-clock seal after a restore would close the windows of the lost events before they return, and so would an expiry. Nothing tells the cluster when a program has resent.
An idle period as the signal was rejected, because a pause of the resender would then refuse its events. The signals are those that a program gives anyway: a new seal, an event
from after the restore, or `flushAutoSeal()`. A wall-clock producer that gives none holds its windows open, and the status names it.

A refused cursor is answered with the minimum of itself and the restore point in each log. The point's own cursor would skip the records of logs in which the consumer was behind.
