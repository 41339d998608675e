# Prompt stages and minor steps

## Problem

A hold that is released by prefix waited for five timers after its mark: reports (50 and 40 ms), steps (95), metadata (20) and two feeds (40 each).
A prototype that shortened them for every stage took 8.4 cores instead of 6.8, and its p99 rose from 0.5 to 2.5 s.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How other stages avoid 50 steps a second | They skip *minor* steps. The next major step repeats the region and all positions | Rounding each step in the worker, as the prototype did: every shard still writes, syncs and votes on a marker for each step |
| Who decides what is minor | The leader, in the step | Each worker, by its clock or lag: replicas would emit different markers |
| What a stage stores | One flag, which spreads to the stages that it awaits | A period for each source: a step would then be ready for a part of its sources |
| A task that also awaits a coarse seal | Not prompt | The first rule made an anti join with the captures prompt, although these seal once a minute |
| A replacement | No minor step from its start, and the barrier follows a major one | A barrier after a minor step: stages that the new version fuses would have different closed regions |
| Reports and feed passes | Caused by commits | Polling every 5 ms, which an idle node would pay too |

No step decides which rows a stage emits, only when. The seeded cluster simulation seals every 100 ms of event time, so its variants with a prefix release run minor steps.
The Spin models cover logs and controller restarts, and no step.

## Where the time goes

`bench --workload realtime --warm-up 40 --duration 25 --event-start 2026-01-01T12:59:05Z`, at 2M events/s on an idle 32-core machine, one run each. Each process logged when a sealed time passed it.
A crossing event precedes the mark that releases it by 10 to 60 ms, which comes on top.

First version, with the feeds of dense sources evaluated on background threads:

| Milliseconds after the mark is due | p50 | p99 |
|---|---|---|
| The last producer's mark is acknowledged | 9 | 18 |
| The leader has all marks. A replica learns of a commit with the next append | 19 | 32 |
| The step is proposed | 29 | 44 |
| Raft has committed it | 34 | 52 |
| A worker knows it | 37 | 389 |
| Two replicas of the shard have its rows and begin it | 97 | 1,050 |
| They have applied it | 112 | 1,068 |
| The consumer has the hold | 120 | 1,041 |

So the control path takes 37 ms, and steps as entries of a written log could save only the 5 ms of Raft. They were not tried. Most of the time is spent waiting for rows behind busy event loops.

With the remedies below, and the client's several loops:

| Milliseconds after the mark is due | p50 | p99 | Without background threads, p50 |
|---|---|---|---|
| Acknowledged | 8 | 17 | 16 |
| The leader has all marks | 19 | 31 | 33 |
| Proposed | 28 | 44 | 42 |
| Committed | 33 | 50 | 49 |
| A worker knows it | 36 | 60 | 52 |
| Two replicas begin it | 61 | 164 | 1,595 |
| They have applied it | 70 | 183 | 1,605 |
| The consumer has the hold | 83 | 224 | 1,583 |
| **From the crossing event** | **122** | **255; 312 with the last second of the run** | 1,610 |
| Server cores | 13.7 | | 14.4 |

The run without background threads was not sustained, and its host withheld 55 CPU-seconds, against 4. A pipeline with prompt stages now always uses them for dense sources.

**The targets are missed:** a p99 of 150 ms, and 15% more CPU than `pivara`, which took 10.8 cores with background threads on earlier code. The 25 s hold only about 300 holds, so the p99 is nearly the maximum.
The tail arises before a step begins. Sampled on the loops were young collections of 25 ms and more, single calls of 28 to 44 ms in operators and folds, `WindowTable.freePages` (40 ms) and the eviction of a checkpoint (60 to 100 ms).
None of them is sliced yet. Not tried: a notice of each mark's commit (up to 10 ms), a longer minor interval, no lanes in prompt stages, a concurrent collector, and any run with a killed or slow node.

## What failed

| Observation | Cause | Remedy |
|---|---|---|
| Two of three runs stayed 4 and 21 s behind | Suspected, from the code: a lagging shard requested one range for each minor step, and those divide nearly every cached span | A backlog is requested by its major steps |
| The tail: all loops of a worker process paused for 0.6 to 0.9 s, just after the hour | A collection log of a later run named `CodeCache GC Threshold`. The first close compiles much code, in every zone at once | `-XX:SweeperThreshold=80` |
| `MarkArchiver` archived too early | It trusted a report of the limit that a step had lifted since. Earlier reports of marks exposed that | It checks such a report again |
| Expected: the close of the hour blocks the holds, because `fraud_holds` shares their stage | That step took 0.13 to 0.2 s on a busy machine | None. A stage of its own would cost another full-rate feed |

## Second round

One verified run each on an idle 32-core machine, through the close of an hour. The first three were traced, with 20 s measured; the others had 15 s. A run holds 200 to 300 holds, so its p99 is nearly its maximum.
All have a notice of each mark's commit. *Not sustained* means that some windowed sink was more than 5 s late, although the holds were not.

| Run | Workers | Collector | Pass at a commit | Hold p50, p99, p99.9 in ms | Server cores | Workers' loops | Sustained |
|---|---|---|---|---|---|---|---|
| 1 | 9 | Serial | Every 10 ms | 345, 1,215, 1,283 | 15.2 | 7.7 | No |
| 2 | 9 | Parallel | Every 10 ms | 90, 235, 291 | 15.1 | 8.4 | No |
| 3 | 9 | Parallel | No | 107, 176, 184 | 13.9 | 8.3 | Yes |
| 4 | 9 | Parallel | Once for each step | 105, 297, 404 | 14.9 | 8.5 | No |
| 5 | 9 | Parallel | No | 93, 170, 336 | 13.8 | 8.3 | No (5.6 s) |
| 6 | 12 | Parallel | Once for each step | 85, **137, 245** | 15.6 | 9.7 | Yes |

Runs 4 to 6 also have aligned steps and a sliced removal of windows, and all but run 3 have slices of 1 ms. Run 5 is closest to the code that was kept.

| Milliseconds after the mark is due, run 3 | p50 | p99 | First round, p50 and p99 |
|---|---|---|---|
| Acknowledged | 8 | 16 | 8, 17 |
| The leader has all marks | 12 | 22 | 19, 31 |
| Proposed | 22 | 35 | 28, 44 |
| Committed | 27 | 42 | 33, 50 |
| A worker knows it | 29 | 48 | 36, 60 |
| Two replicas begin it | 49 | 121 | 61, 164 |
| They have applied it | 58 | 138 | 70, 183 |
| The consumer has the hold | 71 | 130 | 83, 224 |

| Change | By itself |
|---|---|
| A writer announces a prompt mark's commit at once | The leader has all marks 4 ms after their acknowledgement instead of 11. **Withdrawn:** with it, a seed met [the stall of unordered output](bug-unordered-backlog-cancels-resharding.md). The latencies above include it |
| The parallel collector for large processes with several nodes | The longest pause fell from 303 to 32 ms, and the 60th longest from 29 to 19 ms. Run 1 was also the first to touch that much of the machine's memory, which exaggerates this |
| A minor step is proposed when a mark arrives, not on a fixed interval | Not separated. With the next two, the p50 fell from 107 to 93 ms |
| Workers with a prompt stage yield after 1 ms instead of 4 | From applied to delivered, 11 ms in run 2 against 13 in run 3 |
| A closing window is written to a checkpoint in progress block by block | Not measured afterwards. That one call had blocked a loop for 59 to 118 ms |
| A feed pass when marks commit, before their step exists, **dropped** | Steps began 13 ms sooner, for 0.5 to 0.7 cores on the ingest loops: every chunk has twice as many ranges. With nine workers the tail grew |
| Joining small lanes into batches of 4,096 or 8,192 rows, **dropped** | Steps of the two large stages took 554 ns for each event without it, and 547 and 532 with it. Thresholds gained, and the card table lost its path for a single lane |

**Wrong guess:** that the tail comes from a few long calls. Nine workers are simply saturated, at 92% of their loops. On one thread, a step every 20 ms instead of every second raises the holds' stage from 80 to 259 ns for each event, and the cards' from 182 to 321.
About half of that is cache misses: a lane's 200 rows find its three merchant tables cold, where 10,000 rows shared their lines. One table for the two thresholds by merchant and minute would remove a third of those, and is untried.

**The targets are missed.** The latency was met once, with twelve workers and a pass that was dropped. The CPU is about 25% above `pivara`'s, which was measured beside another cluster. No run had a killed or slow node.

## Third round

Traced and verified runs through the close of an hour, one of each. The machine's memory had been written once before. The first three have 40 s measured, with 375 holds, on a quiet host.
The last three have 20 s, and the host withheld CPU time from the first two of them.

| Workers | Minor step every | Commit notice | Hold p50, p99, p99.9 in ms | Server cores | Sustained |
|---|---|---|---|---|---|
| 12 | 20 ms | Yes | 98, 148, 220 | 15.1 | Yes |
| 12 | 30 ms | Yes | 103, 164, 207 | 15.1 | Yes |
| 12 | 30 ms | No | 105, 148, 196 | 13.5 | Yes |
| 9 | 20 ms | No | 128, 288, 290 | 14.8 | No |
| 12 | 20 ms | No | 139, 326, 353 | 17.9 | No |
| 12 | 30 ms | Yes | 95, 198, 225 | 14.0 | Yes |

| Milliseconds after the mark is due: p50, p99 | Row 1 | Row 2 | Row 3 |
|---|---|---|---|
| The leader has all marks | 13, 23 | 13, 24 | 18, 31 |
| Proposed | 22, 42 | 24, 46 | 29, 56 |
| Committed | 27, 48 | 29, 53 | 35, 61 |
| A worker knows it | 29, 50 | 31, 55 | 37, 63 |
| Two replicas begin it | 43, 85 | 50, 88 | 54, 86 |
| They have applied it | 49, 99 | 57, 106 | 60, 96 |
| The hold, from its crossing event, which precedes the mark by 10 to 60 ms | 98, 148 | 103, 164 | 105, 148 |

| Change | By itself | Decision |
|---|---|---|
| Twelve workers for 2M events/s | Their loops are 71 to 80% busy, against 90% with nine | **Kept**, as the benchmark's default. It sizes the cluster, and makes nothing cheaper |
| A minor step every 30 ms | Controllers 0.63 to 0.56 cores, and no change in the total. `EngineBenchmark` takes 3 and 5% less in two pairs. Steps are applied 8 ms later | Dropped |
| The notice of a prompt mark's commit (`5c30d9bc`) | The leader has all marks 5 ms sooner. The holds show no gain, and the run without it took less CPU | Not restored |

**Wrong guess:** that longer steps would warm the tables. The holds' stage takes 110 ns for each event with a step every second, and 260 with one every 20 or 30 ms: other stages empty the cache in either interval.
Probes and accumulators of its three merchant tables are half of that difference. Sharing one table needs a new rule version, because it changes the stored state.

**The tail.** The slowest hold of nearly every run is the one at the close of the hour. In a trace at a quarter of the load, the closing step took 20 ms on two replicas, and the next three took up to 75 ms, against 8 otherwise.
New tables grow then, and code runs for the first time; the two were not separated. The rest of the tail is the workers' young collections, of 16 ms on average and up to 46.

**With a killed node the target is missed by far.** In one run with `--fault ingest-kill --outage 5`, holds were up to 3.4 s late, and the run was not sustained. Faults give each node its own JVM, so the workers' compilers took 2.6 cores
instead of 0.3, and steps were up to 0.3 s late before the kill. They were 0.2 to 0.8 s late during the outage and the next 10 s, and the seconds came later. The control path stayed below 135 ms throughout, so the wait is for rows or for the workers' loops.
