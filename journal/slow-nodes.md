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
- A slow disk or network has been tested only in the simulator.

## What only more machines can answer

1. **Does latency still follow the slowest of 170 servers in a zone?** A round lasts 880 ms there, so a measurement takes about 3 s instead of 0.4, and one can begin every 7 s. A server that is late by less than two rounds is never left.
2. **Do 85% and 90% leave room** on one-core machines whose tunnel takes half a core? If most nodes refuse, nothing moves.
3. **What do the first connections to another zone cost,** with mutual TLS and cold code, when 170 readers probe 340 further servers at once?
4. **Does a slow disk or link behave as in the simulator,** where TCP has no queue of its own?
5. **Is 20M events/s stable when each node has its own disk?** On one machine, all share one; see [overload](overload.md).

The smallest cluster for 2 to 4 has 24 one-core machines: 3 controllers, 12 ingest nodes, 6 workers and 3 for the [distributed benchmark](../docs/benchmarks.md#several-machines), with `main` at 2M events/s and `--time-scale 3600`.
Slow one ingest node of each zone in turn by busy loops, by 20 IOPS and by 10 Mbit/s, and read `output_stall_ms_by_second`. Question 1 needs more than 16 ingest nodes in a zone, where rounds begin to grow: about 120 machines with 32 in each.
