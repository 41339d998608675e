# Messages between servers

## Problem

On nine servers, `pivara` at 2M events/s has 18 ingest nodes and 36 workers, and each worker runs 36 shard replicas. Most of its cost does not depend on the rate:
at 40,000 events/s the same layout took 10 cores on one busy machine. In a profile of the nine servers, waiting, reading and writing sockets took 4.4 of 23.4 cores, and the workers' feed timers 0.8.

A temporary counter in the transport recorded each frame with the types of its messages, at 40,000 events/s. A busy machine merges more messages into a frame,
so the two columns are single runs at different loads (120 and 110), and the rows that did not change show the noise. The producers' appends and acknowledgements are 11,500 more.

| Frames/s between servers, by what they carry alone | Between | Before | After the first two changes |
|---|---|---|---|
| Probes and their replies | Workers, across zones | 4,200 | 630 |
| The same | Workers and ingest nodes | 2,030 | 1,000 |
| Polls and statuses, with or without probes | Workers | 3,520 | 2,200 |
| The same | Workers and ingest nodes | 1,500 | 570 or more |
| Chunks | Ingest nodes to workers | 4,030, with 55,500 chunks | 4,300 |
| Chunks | Workers | 1,130, with 6,800 chunks | 1,110 |
| Appends and acknowledgements of `ARRIVAL` outputs, mostly heartbeats | Workers and ingest nodes | 2,650 | 3,260 |
| Writers' heartbeats, votes and progress | Workers | 1,280 | 1,970 |
| A cycle's credit | Workers to sequencers | 730 | 1,140; under 100 after the third change |
| **All**, with metadata and reports | | **24,500** | **18,900** |

## Changes

| Change | Reason | Gain by itself |
|---|---|---|
| A server reports that it is up to date, and its readers skip seven of eight probe rounds | Twelve readers asked two other zones what their server knows from the writer's heartbeats or its peers' votes. A log with one marker a second looks idle in a third of the rounds | 6,200 to 1,600 frames/s. Simulated: 801 to at most 105 probes of an idle log |
| A responsive server is polled every 320 ms, and a steady stream's next chunk counts as the answer | The old rule skipped polls only for idle servers of a narrow cluster | 5,000 to about 2,900 frames/s. Simulated: 800 to about 200 polls |
| Replicas send a cycle's credit when the sequencer asks, after 16 chunks or while its window is full | Each reported every cut and tick to three sequencers | 1,140 to under 100 frames/s |
| A shard is not run for each small chunk of a `SEAL` stage, nor for one without rows | 45% of the chunks had no rows, and each ran its shard | Worker cores with 6 workers at 100,000 events/s, side by side: 2.00, 2.03, 1.96 to 1.80, 1.88, 1.84. Holds, p50: 1.41, 1.43, 1.46 s to 1.39, 1.43, 1.43 |
| TLS ends after the handshake on a connection to the machine's own address, **reverted** | A third of the feeds stay on their server | Not measured. TLS took 1.2 cores, so about 0.3 are expected. That does not justify a weaker default; commit `e7ee98aa` has the code |
| Nodes disable Netty's leak sampling | It records a stack trace for every 128th buffer | Not measured. It had 0.12 cores in the profile |

The first four together, in alternating verified runs on an idle 32-core machine:

    bench --workload pivara --ingest-nodes 18 --workers 36 --warm-up 40 --duration 18 --event-start 2026-01-01T12:59:12Z

| | Before | After |
|---|---|---|
| Server cores | 18.5, 19.7, 17.3 | 17.6, 20.0, 16.3 |
| Workers | 13.0, 13.4, 12.0 | 11.9, 13.1, 11.1 |
| Ingest nodes | 5.3, 6.1, 5.0 | 5.5, 6.6, 5.0 |
| Thousand TCP segments/s, with the producers' | 81.8, 82.7, 81.6 | 68.3, 72.5, 69.4 |
| Thousand context switches/s | 101, 99, 103 | 95, 96, 101 |
| Acknowledgement p99, ms | 47, 55, 40 | 67, 55, 45 |
| Seal to delivery p50, ms | 654, 670, 567 | 717, 623, 609 |
| Hold p50, s | 1.01, 1.02, 0.99 | 1.02, 1.03, 0.98 |
| Hold p99, s | 1.97, 2.27, 1.58 | 1.70, 1.63, 1.82 |
| Seconds for which the host withheld a core | 7, 22, 2 | 54, 17, 1 |
| The whole command, s | 85, 85, 87 | 89, 91, 90 |

The segments fell by 15%. The median of the cores fell by 5%, which is within the range of the old runs. The acknowledgements' p99 was not better in any pair, although their path is unchanged. The longer command is unexplained: start and drain took no longer in two short pairs on a busy machine.

## Costs

- A replica that stalls while its log is idle is left up to 0.5 s later, because its last report must expire. One that wrongly reports being up to date is left after the next full round, within 7 s, or twice that from 16 servers on. The shard's other two replicas hide both.
- A reader learns of a full journal on another replica only in a full round, unless its own server is full too or its memory is exhausted. From then on it probes as before.
- From 16 servers on, a dead server without a steady stream is noticed up to 160 ms later. With a steady stream the timeout is unchanged.
- Consumers and sequencers probe as before, and below feature level 5 so does everyone.

## What failed

| Observation | Cause | Remedy |
|---|---|---|
| With rare polls, a current reader lagged 0.17 s instead of 0.11 s while others caught up. Wrong guess: its credit returned late | Suspected: the new readers learned late that they lagged, and so left the server late | A stream is polled in each round during its first 1.3 s, and while its server has a backlog |
| With the reports, 7 of 8 seeds stayed on a server at 5% of its speed for 4 to 20 s | A reader that returned to it believed its first, late status, and began no measurement | A status expires after 400 ms, and the server of a new or recently steady stream is always measured |

After that, 5 of 24 seeds still lag 8 to 15 s, as many as without these changes. A server that answers at about the readers' timeout is left and returned to in turn, and each move restarts the measurement. Readers have since begun to [avoid such a server](bug-flapping-slow-server.md).

## What stands in the way

**Halving the cores is missed by far.** A frame costs about 0.12 ms at both ends together, estimated from the profile, so all 24,500 were about 3 of 29 cores. The engines take 7, and the evaluation of feeds 2.

| Not built | Estimated gain | Objection |
|---|---|---|
| Heartbeats of idle written logs every 500 ms | 1,500 frames/s, 0.2 cores | Needs another rule for suspecting a replica; the best next step |
| Writers' heartbeats every 80 ms | 850 frames/s | Either a later takeover or more needless ones |
| Servers merge chunks without rows | 0.1 cores: at the full rate about 15% have none | They must be flushed at each step |
| A poll in the frame of the status for the other direction | 500 frames/s | |
| A longer period for `SEAL` streams | Up to two thirds of the chunks | They share one evaluation with `ARRIVAL` streams, whose latency would grow |
| One connection for each pair of processes | Few: a frame of chunks has about 60 KB at the full rate | Each frame would wake a second thread |
| Idle streams skip their servers' and readers' ticks | 0.3 cores | |

The largest lever is fewer streams: 17 feeds of the card events have twelve shards each, although six of them carry almost no rows.

**Wrong guess:** a run at a quarter of the rate, merchants and cards showed 5,700 frames/s for `ARRIVAL` appends, which suggested batching them. That scaling multiplies the alerts; the full workload has 27 a second.

`CatchUpTest.addedIngestNodesEvaluateTheBacklogOfOverloadedOnes` failed at two commits in between, and is sensitive to any change of timing. With seeds 1 to 3, its `ORDER` case delivers 357, 302 and 271
thousand events/s, and 295, 402 and 190 with the rare polls and probes switched off. It requires 307, with seed 1.
