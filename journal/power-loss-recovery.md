# Recovery of a wide cluster from a power loss

## Problem

Nine servers run `pivara` at 2M events/s with 12 shards, 18 ingest nodes and 36 workers. All lose power, and restart after 5 s.
One run was current 48 s after the restart; the target is 24 s. Two later runs, of 0.4.0 and of `6c7d3edb`, **never caught up under load**:
outputs were 78 s late after 85 s, and 50 s late after 70 s.

CPU-seconds of all servers in the run of `6c7d3edb`, from the threads' counters. The servers offer about 630 in 10 s.

| Seconds after the restart | Ingest loops | Evaluation threads | Worker loops | Restores | Compilers | Collectors |
|---|---|---|---|---|---|---|
| 10 s before the fault | 52 | 6 | 125 | 3 | 6 | 4 |
| 0 to 9 | 41 | 16 | 48 | 33 | 166 | 9 |
| 9 to 19 | 64 | 43 | 143 | 121 | 149 | 45 |
| 19 to 29 | 82 | 41 | 172 | 4 | 141 | 72 |
| 29 to 39 | 105 | 39 | 155 | 6 | 65 | 59 |
| 39 to 49 | **129** | 17 | 143 | 4 | 25 | 33 |
| 59 to 69 | **125** | 21 | 136 | 9 | 22 | 33 |

The compilers had finished and the workers were near their usual load, while the ingest loops stayed at two and a half times theirs.

## Spans were evaluated again for each shard

Earlier runs on one machine had two or three shards. This command has the cluster's streams for each ingest node, and reproduces it:

    bin/sealflow bench --workload pivara --rate 500000 --producers 40 --merchants 75000 --cards 5000000 --share-processes \
      --ingest-nodes 6 --workers 12 --shards 12 --setting memory=3GiB --fault power-loss --outage 5 --recovery 200 --warm-up 40 --duration 60

Each zone evaluated 3.3 to 5M rows a second for an input of 0.5M, nearly all on the event loops. The [span cache](span-cache.md) served two cases with an evaluation for one stream,
which it had taken to be rare:

- Combined rows cannot be sliced. Spans that current streams cause do not end at steps, so each lagging shard of each combined feed needs slices of them.
- Rows that were sent directly are not stored. A stream that returns to an earlier offset, as after a copied checkpoint or a new writer, misses them.

Both grow with the shards, and a saturated loop creates more lag. Now the second view that misses a span has it evaluated and stored for all views, without combining if it needs a slice.

| Option | Outcome |
|---|---|
| Store all views at the first miss | 1.53 evaluations in the randomized `SpanCacheTest`, whose limit is 1.5: one late reader paid for all |
| **At the second view's miss** | Chosen. Five shards that return to the start cost 3 evaluations in all instead of 6, and more shards cost no more |
| Let a chunk overrun a step's range | Not built. A server cannot tell a step's range from a barrier without a new field |
| Never combine for a lagging stream | Not built. The workers would get all rows of the whole backlog |

## Copies from peers that had just restarted

The two runs copied 284 and 362 checkpoints. In the first, 104 began within 20 s of the restart, and the most frequent were of `ARRIVAL` stages. Such a replica counted as current unless one of its streams
lagged, and so also while it had no stream, or while the stage before it replayed. A peer without input for 1.5 s took itself to be cut off, and copied.

A replica is now offered as current only if half of its worker's replicas are. That needs no new field. A rule of the copier, such as no copy soon after its own start, would also have delayed a zone that returns
to healthy peers. A worker whose stages are all `ARRIVAL` still counts as current before its streams have opened.

A copy that was abandoned because its source fell silent or behind began again after 1.5 s. It now backs off from 2 to 30 s: 40 attempts instead of 80 in `StateTransferTest`.
The overloaded cluster with full disks, on which replicas began 128 restores, was not repeated, so it is unknown whether that was their cause.

## The oldest checkpoints were served last

A server weights lagging streams by the inverse square of their lag, to protect a healthy zone from one that returns. After a power loss outputs wait for the replica that is furthest behind:
in one run on a busy machine, `card_velocity` advanced no faster than its input for 20 s. For its first minute a server now weights by density alone. In `FeedCatchUpTest` the oldest reader is current after 17 s instead of 21,
and a later one after 6 s instead of 4.

## Runs on an idle machine

The command above at `--rate 800000` with 48 producers, `--warm-up 25 --duration 55`. Two clusters ran side by side on 16 cores each, of which they used 8 before the fault. All runs in the table were verified.

| Version | Current after the restart, s | Rows evaluated in a zone after 44 to 49 s, millions | Copies after about 20 s | Copies in all |
|---|---|---|---|---|
| `a2753676` | 42, 41 | 117, 127 | 95, 80 | 320, 271 |
| The changes above | 41, 41 | 89, 80 | 0, 0 | 243, 197 |
| And `Tier3InvokeNotifyFreqLog=8` | 40, 38 | 85, 86 | 0, 0 | 191, 188 |
| And `Tier3DelayOn=1000` | 35, 49 | 92, 95 | 0, 0 | 210, over 262 |

A first round is omitted: the host withheld 12 to 35% of the CPU time, no version caught up under load, and two runs were ended before their verification.

**The changes remove work, but no gain in time is shown here**, because this size caught up before them too. [Timed separately](gains-by-change.md#a-power-loss), none shows one either. The remaining copies begin when the light stages are current.

## What stands in the way of 24 s

CPU time. From 7 s after the restart to the end, the servers of every run above used 14 to 15 of their 16 cores. Of 550 CPU-seconds in the first 40 s, the usual load would take 320 and **the compilers took 160**.
On nine servers they took 460 in 29 s, and cold restores 150. The backlog is the outage, 6 to 9 s of start-up and the age of the checkpoints, together 20 to 35 s of input.

| Seconds after the restart, nine servers | Event | Waits for |
|---|---|---|
| 3.4, 4.3 | A controller founds the group, and leads | Two JVM starts in sequence, the journal's scan and Ratis. Half of the cores are idle |
| 5.4 to 7.9 | The nodes join | The leader, whose cold loop is also an ingest node's |
| 6 to 15 | Producers get acknowledgements | Not isolated. With separate controllers on one machine, all have one after 4 to 7 s. In the simulator, 18 ingest nodes that restart within 2.5 s give all one within that time, so no timer explains it |
| 7 to about 18 | Restores | Cold code on saturated machines: 4 CPU-seconds for 35 MB |
| 19 to 24 | The first output | The replay of the oldest checkpoint |

| Tried | Result |
|---|---|
| An AOT cache with method profiles, trained on the same recovery | Restores and the compilation of the plan took 3.8 CPU-seconds instead of 10.7, and the optimizing compiler as long as before, in single runs on a busy machine. Not kept: that is an upper bound, and each build would need a long training under load |
| `Tier3InvokeNotifyFreqLog=8` instead of 5 | The JVM's counter checks take 4.7, 4.4 and 4.0% of the loops' and background threads' samples in the first 16 s, instead of 7.8, 8.0 and 8.1% |
| `Tier3DelayOn=1000`, so that hot methods are profiled although the compiler has a backlog | The best and the worst run. Not kept |
| Compiling the plan and restoring before the leader exists | Not built. A worker would have to store the bundle and its placements. It could use about 200 idle CPU-seconds |

**Wrong guess:** that `applied-cuts`, which 0.4.0 reported as corrupt 300 times, still loses its dependency. From feature level 5 it is [in the journal](bug-applied-cuts-power-loss.md), and the run of `6c7d3edb` has no such warning.

A zone's return on a saturated machine was not measured again.
