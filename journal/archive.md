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
| No restore point while shard counts changed back to back | New shards need checkpoints first | [The next change waits](#changes-without-a-gap) |

The first guess for the hung producer was its roll. It never rolls: it asks for advice first.

## Changes without a gap

A point needs an archived checkpoint of each new shard, and the next switch made those obsolete before their upload ended. With a store that takes 0.5 to 0.9 s for a request,
a test that changed the shard count in a loop got no point and no truncation.

A point from the old shards' final checkpoints would need no wait, but a restore would then have to run a handover on other nodes. It was not built.
Instead a change that follows a switch waits while the latest point is older than its period. Outputs continue meanwhile. The wait ends after 30 s without the upload of a first checkpoint,
because the change may be the remedy of a stopped shard, or the archive may be down. A first change never waits.

The first version let the change go as soon as the point was written. Reshardings then got their points, but switched before the next round of truncation. The wait now includes that round.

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
Its time was not profiled; [a later run](#a-restore-of-10-gb) has a breakdown. The likely cost is that an ingest node decodes every object that has one of its logs, and syncs after each, before it serves any log.
Downloading each log's tail first, and the closed segments in the background, would make acknowledgements independent of the size.

A manifest has about 5 MB with 120 producers, probably mostly their retry digests.

### S3

`bench --warm-up 10 --duration 16 --time-scale 3600` ran `main` at 2M events/s on an idle 32-core machine, alternately without an archive and with a MinIO on the loopback interface and the same disk. All runs were verified and sustained.

| | Without | With S3 |
|---|---|---|
| Server cores, without MinIO's | 2.47, 2.41, 2.43 | 3.07, 3.15, 2.84 |
| Acknowledgement p99, ms | 21, 21, 22 | 25, 25, 23 |
| Greatest age of the latest point, s | | 4.6, 4.6, 4.7 |

That is 17 to 31% more CPU, which misses the target of 10%. It was not profiled. The runs are short, so they may include the compilation of the SDK, and the polling of the controllers' metrics ran only with the archive.

### A restore of 10 GB

**The first acknowledgement came after 51.7 s, which misses the target of 30 s.** This is one run at commit `20a386b6`, on an idle 32-core AMD EPYC machine whose host withheld 645 CPU-seconds of the run's 392 s.
Three ingest nodes, 12 workers and a `file:` archive shared one disk. Eight `produce` commands had sent 10.4M groups with random keys of 1,000 bytes, which took 218 s; an earlier attempt had timed out at that step.
The status showed 10.2 GiB of state afterwards. The archive's files were evicted from the page cache first. The restored groups were not compared.

| Time, s | Data directories, GiB | Phase |
|---|---|---|
| 0 to 4 | 3.0 | The nodes start and join. The point is selected at 2.8 s |
| 4 to 16 | 30.0 | Three replicas of each checkpoint are downloaded into the page cache |
| 16 to 45 | 30.6 | The directories grow by only 20 MiB/s. All 12 workers report their downloads at 45.1 to 46.6 s |
| 45 to 51.6 | 33.3 | The ingest nodes download the rest of their logs, and report |
| 51.7 | | The first acknowledgement, so opening the logs takes at most 0.2 s |
| 54.4 | 35.6 | The first status shows every node `live`, so the shards open in at most 8 s |

`dd conv=fsync` then wrote 1.6 GB/s with one writer, and 0.9 GB/s with eight. At the latter rate, the checkpoints' 32 GB take 36 s, which explains the third phase as the workers' syncs.
The ingest nodes sync after each object, so they probably waited behind those; this was not traced. Once the workers had finished, they needed 5 s.
The decoding of the logs, which was the earlier guess, is thus not the main cost. Two remedies are untried: a disk for each replica, and downloading the logs before the checkpoints.

The nodes logged three lines with "error" at 8.2 to 9.1 s, whose text was not kept. That is 5 s after the joins, which is the delay of the alarm of a journal without credit. A restore of 0.8 GB logged none.

### Under load and faults

One run of `bench --cluster --rate 300000 --warm-up 20 --duration 150 --time-scale 180` used nine processes on four shared cores, a `file:` archive, and a `retention` of a day.
While a killed ingest node was down, two controllers were added to the three. Then the leader was killed and a sixth controller started, and the old one was drained while a killed worker was down.
The run was verified and sustained. Acknowledgements stalled for at most 1.1 s, and outputs for 1.7 s.

A backtest over its archive read all 49.5M events in 11.8 s. After sorting, its 2,409,899 totals and 51,529 holds were byte for byte those of the cluster.

### Crashes of the uploader, and interrupted restores

`ArchiveTest` cuts each node's power between an object and its manifest. It also interrupts a restore from the same objects after every multiple of 200 ms. The first version of these tests missed two of four mutations:

| Mutation | First version | Now |
|---|---|---|
| A download is reported before it runs | Failed | Fails |
| A new leader does not repeat an unfinished restore | Failed | Fails |
| Downloaded entries are not synced | Passed, because the journal's own sync outran the report | Fails, with syncs of 250 ms |
| Truncation ignores the archive | Passed with only the offset limit removed, because the archived checkpoints also hold the sources | Fails with both holds removed. The offset limit alone is not covered by these tests |

## Found by independent tests

| Find | Cause | State |
|---|---|---|
| An HTTP member without a token sealed after a restore, and closed a window without its lost events | Only requests with events were checked | Fixed: such a seal gets 409 |
| A name without a token that joined after the restore point skips its lost numbers | Only members get a `PendingResend` | [Fixed](bug-producers-after-restore.md) |
| A `produce` that was running at the restore point is not resumable, and `--new-input` then saved 29.1M events instead of 20M | `RestoredMetadata.restoreLog` changes a log's `writerId`, but not that of `ProducerInputs` | [Fixed](bug-producers-after-restore.md) |
