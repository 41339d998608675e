# Running at the speed of the fastest replicas

Real processes ran on 6 to 10 cores of a machine with a load average of 35 to 45. Each figure is one run. *Lateness* runs from the end of a one-second window to its complete output.

## Problem

A commit needs two zones, and every shard needs every ingest node of its zone. So one slow ingest node in each of two zones delayed everything, although each log had two healthy replicas.
Readers compared committed offsets and not delivered rows, the load ignored background threads, and balancing relieved one node of a zone at a time. Two slow workers of a shard kept each other from moving.

| Case | `25aab069` | Now |
|---|---|---|
| 12 ingest nodes, 700,000 events/s; one in each zone gets half the CPU that it needs | 68 s late, and over 5 s for 160 s | 0.9 s at the peak; 0.2 s after 10 s. The three had lost most logs after 20 s |
| Two workers of a shard run for 12% of the time; each zone has an idle one | 74 s late after 180 s, and growing | A replica moved after 7 s. 5.3 s at the peak, 2.0 s after 10 s, 0.4 s after 20 s |

The changes went in together, so their separate gains on real processes are not known. The first case was under a second late before any log had moved.

## Who detects a slow server

| Option | Outcome |
|---|---|
| The reader leaves a server for which it waits most of the time, for 20 s | A prototype of 35 lines reached 1.0 s. It never asks the target, so under general overload it would repeat the [collapse of eager switching](feeds.md). It does not see a slow replica of a computed log |
| The leader marks a node as slow, and all readers follow | Not built. It needs a commit, and sees neither a slow link nor one slow replica on a healthy worker |
| The server reports its queue delay | Kept only as a reason to refuse. A server cannot tell a slow link from a slow reader |
| Probe all logs all the time | Not built: probes were 14% of an ingest node's profile once |
| The reader measures four logs of a suspected server against the other replicas | Chosen. A source's reader sends no probe while its steps arrive in time |

In `SlowServerTest`, the readers of a server at 17 to 83% of the speed that it needs are at most 1.2 s behind, and the two other servers still evaluate each row once. With all three overloaded, no reader leaves, and rows are evaluated less than 1.1 times.

## Wrong guesses

- **A reader that has taken all chunks is waiting.** A saturated reader has also taken them, because it has not read its sockets. Four such readers moved, and doubled the evaluation. A reader whose own loop is over 90% busy now blames no server.
- **A target's last answer still holds.** At the start of a general overload it is from before. Each probe now discards it, and the server measures its busy share over 120 ms.
- **More probe replies do no harm.** A measurement does not ask the server itself, so the ordinary failover took it for one that lacks entries. A backlog was then evaluated 1.83 times instead of about 1.6.
- **A slow node shows in its load.** Once its readers have left, it is idle. Their probes now tell it so, and it reports that to the leader.
- **A long backlog needs the same verdict.** It arrives in bursts, so it now takes five measurements. This was a precaution; no run showed its gain.

## Moving shards

[Moves by load](placement.md) wait for a minute, because a backlog looks like load. The replica knows more: whether it has kept up before, whether its distance from a current peer grows, and whether a quorum needs it.
A cold process has never kept up, and one that catches up gains. Only when all three hold does a shard move at once. A single slow replica delays nothing, and still waits for the minute.

## Limits

- A slow server keeps its readers if both other replicas are more than 85% busy.
- A return to a server that is still slow costs its zone about half a second, after 3, 13, 50 and 200 s.
- Readers cannot leave a log whose three replicas are all slow. That takes a roll, and its backlog stays on the slow nodes.

## What only more machines can answer

1. **Does latency still follow the slowest of 170 servers in a zone?** A round lasts 880 ms there, so a measurement takes about 3 s instead of 0.4, and one can begin every 7 s. A server that is late by less than two rounds is never left.
2. **Do 85% and 90% leave room** on one-core machines whose tunnel takes half a core? If most nodes refuse, nothing moves.
3. **What do the first connections to another zone cost,** with mutual TLS and cold code, when 170 readers probe 340 further servers at once?
4. **Does a slow disk or link behave as in the simulator,** where TCP has no queue of its own?
5. **Is 20M events/s stable when each node has its own disk?** On one machine, all share one; see [overload](overload.md).

The smallest cluster for 2 to 4 has 24 one-core machines: 3 controllers, 12 ingest nodes, 6 workers and 3 for the [distributed benchmark](../docs/bench.md#several-machines), with `main` at 2M events/s and `--time-scale 3600`.
Slow one ingest node of each zone in turn by busy loops, by 20 IOPS and by 10 Mbit/s, and read `output_stall_ms_by_second`. Question 1 needs more than 16 ingest nodes in a zone, where rounds begin to grow: about 120 machines with 32 in each.

## On separate machines

Three runs of `main` at `fa6f5d33` on one-core machines with mutual TLS, all verified. Figures are the longest lateness in each phase.

| Machines | Fault | Outputs | Acknowledgements |
|---|---|---|---|
| 24 servers with 12 ingest nodes; 2M events/s, a window each second | None | 0.18 s | |
| | One ingest node of each zone at 20 IOPS | 0.50 s | 0.33 s |
| | The same at 10 Mbit/s | 0.66 s | 0.26 s |
| 150 servers with 96 ingest nodes and 16 shards; 12M events/s, a window every 3 s | None | 0.4 to 0.9 s, and single windows of 1.3 to 2.6 s | 0.3 s |
| | One ingest node of each zone runs for 10% of the time, for 30 s. They are not neighbors in the cluster file | 1.5 s for the first window, then 0.5 to 0.9 s | 0.2 s |
| | Three neighbors do so for 70 s | **20 s**, and current 32 s after the start, while they were still slow | 0.3 s |
| | Six neighbors do so for 30 s | **29 s**, and current 20 s after the end | **3.6 s** |
| | One worker of each zone does so for 40 s | 1.5 s once, otherwise under 0.8 s | 0.3 s |
| | Ten machines of one zone are cut off | 0.9 s, but 2.5 s when their shards moved, and 2.7 s for the last window | 0.5 s |

The median ingest machine was 64% busy and the busiest 90%, of which its host withheld up to 44 points. So the thresholds of 85% and 90% leave room, and a slow disk or link behaves as in the simulator.

- **Wrong guess: busy loops slow a node.** Eight beside it changed nothing (0.22 and 0.41 s). The later runs stop and continue the process instead.
- **Wrong guess: any node of each zone will do.** New logs go to the nodes with the fewest segments, so three neighbors in the cluster file tend to hold the same logs. That reading comes from the placement rule; the runs did not record each log's nodes.
  Such fixed triples make it rare that two slow machines share a log.
- **Wrong guess: long rounds need a longer avoidance.** In the simulator, with the rounds of 180 shards and one node of each zone at 8 or 16 ms a task, single windows were up to 2.9 s late during the first 35 s. Scaling the avoidance with the round changed none of those, and was withdrawn.

Questions 1 and 3 remain for 170 servers in a zone, with the open storm of 4,200 producers. That is the layout of the [earlier run on 1,000 machines](width.md#on-1000-machines), and has not been repeated.
