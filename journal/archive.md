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

## Measurements

The archive was a directory on the nodes' disk. On an idle 32-core machine at commit `85325099`, `pivara` at 2M events/s ran alternately, 14 s after a warm-up of 16. All runs were verified and sustained.

| | Without | With |
|---|---|---|
| Server cores | 12.1, 10.7, 10.4 | 11.0, 10.8, 10.3 |
| Of them the controllers | 0.17, 0.17, 0.17 | 0.21, 0.21, 0.20 |
| Acknowledgement p99, ms | 26, 24, 25 | 27, 25, 26 |
| Its p99.9, ms | 33, 28, 30 | 37, 30, 53 |
| Crossing to hold p99, s | 2.7, 2.2, 2.3 | 2.1, 2.3, 2.2 |

`main` ran on a shared machine. At a load average of 11 to 15, it took 1.72 and 1.62 cores without, and 1.85 and 1.73 with the archive, at no higher p99 of acknowledgements.
At 72, it took 2.15 and 2.20, but that p99 rose from 51 to 205 ms. The shared disk is the suspect, and was not isolated.

| One restore each | Point | Command returned | First acknowledgement |
|---|---|---|---|
| `main`, 9 nodes, load average 70 | 0.43 GB | 10.2 s | 11.3 s |
| `history` after 3M events/s for 117 s, 18 workers | 4.8 GB, of which 1.8 GB are checkpoints | 39.6 s | 42.2 s |

The second run was meant to reach 10 GB of state. It saturated the machine, whose host withheld 983 CPU-seconds, so the point held a backlog and its age reached 21 s. Its replicas were still catching up when the run was ended.
No restore of 10 GB has been run. The time was not profiled. The likely cost is that an ingest node decodes every object that has one of its logs, and syncs after each, before it serves any log.
Downloading each log's tail first, and the closed segments in the background, would make acknowledgements independent of the size.

A manifest has about 5 MB with 120 producers, probably mostly their retry digests.

## Found by independent tests

| Find | Cause | State |
|---|---|---|
| An HTTP member without a token sealed after a restore, and closed a window without its lost events | Only requests with events were checked | Fixed: such a seal gets 409 |
| A name without a token that joined after the restore point skips its lost numbers | Only members get a `PendingResend` | Open. Refusing every gap of a new name would also refuse names that begin at a high number |
| A `produce` that was running at the restore point is not resumable, and `--new-input` then saved 29.1M events instead of 20M | By reading: `RestoredMetadata.restoreLog` changes a log's `writerId`, but not that of `ProducerInputs` | Open. Not tried: change both alike |
