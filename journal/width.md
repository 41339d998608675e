# Width: latency and messages with many shards

## Problem

Every shard reads from every ingest node of its zone. To keep a node at about 500 frames a second, a server's period grew by 2 ms for each
reader, and a reader's poll round by 5 ms for each server. Both were then in the path of every output. On 575 machines a window took 0.6 to
1.2 s, and 2.6 s after ten machines were lost.

`WideClusterTest` runs the production nodes in the simulator and counts each message type. This is what the busiest process of each role sent and
received before any change, with one mark and one event from each producer every 100 ms. Sizes are 51, 249 and 999 nodes, with 8, 41 and 166 shards.

| Messages/s (KB/s) | 51 | 249 | 999 | Growth |
|---|---|---|---|---|
| Ingest: chunks | 200 (7) | 513 (23) | 581 (28) | Bounded by the period |
| Ingest: polls and their answers | 200 (4) | 348 (7) | 416 (9) | Bounded by the round |
| Relay: reports | 31 (3) | 113 (18) | 276 (86) | Bounded; bytes grow with the producers |
| Relay: steps and other metadata | 13 (2) | 52 (35) | 62 (175) | The same |
| Relay: heartbeats | 32 | 104 | 104 | Bounded by the tree |
| Leader: reports | 198 (19) | 307 (104) | 308 (507) | Bounded; bytes grow with the producers |
| Worker: votes and progress | 40 | 40 | 40 | Constant |
| Consumer: polls, probes and answers | 800 (12) | 1,312 (20) | 1,448 (23) | Bounded by the round |
| **Sealed output, longest latency** | 202 ms | 247 ms | 679 ms | **Linear** |
| **The same after 2, 10 and 10 nodes of a zone are lost** | 212 ms | 643 ms | 2,655 ms | **Linear** |
| **`ARRIVAL` output, p99** | 126 ms | 204 ms | 755 ms | **Linear** |

So the messages were bounded already, and latency paid for that. With 4,200 producers on 999 nodes, the leader receives 4.4 MB/s of reports, and a step
has about 30 KB.

## Options

Per node at 166 shards and 70M events/s, where a worker receives about 5 MB/s. A frame costs a one-core machine about 100 µs at each end.

| Option | Longest wait for a frame | Frames/s that an ingest node and a worker handle together | Other costs |
|---|---|---|---|
| A period of 2 ms for each reader | 320 ms | 1,040 | |
| Two hops through a grid of relays, 40 ms each (not built) | 80 ms | 1,300 | A worker moves three times the bytes. A lost relay stalls 13 readers of 13 servers, and needs its own failure detection. The chunks still grow with the readers |
| Logs that producers divide by key range (not built) | 40 ms | Not comparable | 13 times as many logs, appends, marks and step offsets. Producers would have to evaluate the plan's shard keys |
| A period that grows with the square root (kept for unsealed streams) | 120 ms | 2,770 | None |
| Frames when a step needs them (kept for `SEAL` stages) | None for output | 1,040, and 330 for each step that releases output | None |

The relay saves packets only while frames are small. At full load a frame has about 10 KB, and moving it twice more costs more than the packet that
is saved. It would win for a low-rate `ARRIVAL` or ordered stage with several hundred shards; such a stage should have few shards instead.

The server decides that a step needs a frame, from its own copy of the metadata. A reader could ask instead, but that doubles the messages of the burst and adds a round trip.
Marks are no trigger, because a server's 26 logs get theirs at different times.

## What each change gained

Simulated, with the longest latency of sealed output unless the row says otherwise.

| Change | Before | After |
|---|---|---|
| An early pass at a releasing step. 999 nodes | 679 ms | 353 ms |
| Replicas answer a consumer's probe again when the log advances, and it leaves a stalled server between rounds. 999 nodes, ten lost | 2,655 ms | 423 ms, with the row above |
| A shard leaves a silent server after two long rounds instead of eight. Ingest nodes of two zones lost, rounds of 720 ms | 4,031 ms | 2,255 ms |
| A reader follows a roll from the metadata, instead of finding that its log has stalled for a round. The same run | 2,255 ms | 405 ms; the failover itself fell between two windows |
| The frame limit of a reader with many servers is part of the period. Two stages, period of 240 shards, four seeds | 509 to 1,423 ms | 355 to 509 ms |
| Copied streams are served in every tick, within a token bucket. The same runs | 355 to 509 ms | 234 to 287 ms, as in a narrow cluster |
| Truncation limits on arrays instead of a map entry for each shard and log. 166 shards, 4,200 logs | About 100 ms of the leader's event loop in each second | Not measured by itself |

## Wrong guesses

- **That the frame period was the main cost.** It added 0.3 s. The consumer's failover added 2 s, because its timeouts were counted in rounds.
- **That a pass sends what it covers.** A reader with more servers than its server has readers had its frames withheld after the pass. The trigger then found
  nothing due, and the step waited for the next period. The first test passed with its one seed and failed with four others.
- **That a roll costs a reader nothing.** In a narrow cluster it costs two rounds of 80 ms. At 166 shards those were 1.8 s, for every log that the balancer moved.
- **That a dead node gets no logs.** Writers roll off it before it counts as down, so it had the fewest open segments and received the next ones.
  [Placement](../docs/internals/logs.md#placement) now skips silent nodes.

## On 267 machines

One run each, with a power loss of ten machines of one zone (six in the second run) 3 s before a window closed. All were verified. The first is at `2d8809fd`, and the others a few commits later.

| Tests | Shards, ingest nodes, producers, rate | Windows before the loss | The window after it | Finding |
|---|---|---|---|---|
| The load of each server at 70M/s | 42, 126, 1,200, 20M/s | 1.06 s, 0.62 s | 0.76 s | Ingest machines were 60 to 65% busy, and up to 100% until the compiler had finished, about 70 s into the load |
| The readers of each server | 144 on 222 machines, 24, 210, 3.5M/s | 0.54 s, 0.49 s | 1.02 s | A server with 144 readers cost no more than one with 42 |
| The leader's producers | 24, 180, 4,200, 8M/s | 0.95 s, 0.57 s | 0.82 s | The leader's event loop was 70% busy, and the last window took 1.6 s |

The simulator had shown none of these costs, because it charges only for frames:

| Profile | Cause | Change |
|---|---|---|
| 19% of a worker's event loop | After any roll, the reader looked up the replicas of all its logs | A version for each log |
| 43% of the leader's | Three replicas reported each log four times a second | They alternate, from 1,000 producers on. In the simulator, report bytes fell from 660 to 430 for each producer and second |
| 17% | It examined every log five times a second, and counted the live ingest nodes for each | Idle logs once a second; the count is cached |
| 3% | It searched the producers for an expired one before each step | A counter |

The gains of the last three were not measured separately.

## On 1,000 machines

One run at `36f4750d`: 150 shards, 516 ingest nodes, 4,200 producers. It acknowledged 70M events/s, and all 8.5 billion events and 153 million output records were verified
in 24 slices. Seal to delivery p99 was **41 s**. The budget allowed no second run, so the causes below are read from the load of each machine, and none is isolated.

| Observation | Figure |
|---|---|
| The lag began in the warm-up | Median of 33 to 47 steps at second 45, before the rate had reached its maximum; about 60 steps from second 85 in two zones, and 80 to 90 in the third |
| Ingest machines between seconds 95 and 115 | Median 73% busy. 54 of 516 were at least 90% busy, and 22 at least 95%: 7, 11 and 4 by zone |
| Those 22 | As many entries as the others. The node got 35% of the core, and the host withheld 23%, against 8% on the median machine |
| Workers | Median 39% busy, the busiest 66%. Nearly all had copied a checkpoint by second 45, which does not help when the input is what they lack |
| The busiest shard, 4.5M events/s | Its event loop was at most 55% busy |
| The leader | 54 to 64% busy, of which 11 points were collections. It was 70% on 267 machines before the changes above, so they gained less than the half that was expected, or the larger cluster took the rest |
| The start | The producers were launched 15 s after the scheduled start, and only 280 had opened 30 s later, while the leader changed six times. All were restarted with a later start time, so 280 resumed ahead of the schedule and many logs had a second segment. The leader changed once more in the warm-up. That may have started the lag |

**Wrong guess: that three runs which each scale one dimension predict the whole.** Each had the same load on a median machine, and latency follows the slowest one. Among 42 ingest
machines of a zone, the busiest was 80 to 90% busy after the warm-up. Among 172, several were saturated in every zone. The first run on 267 machines had shown this for the length of its
warm-up, with lags of 20 to 50 steps, and that was put down to the compiler.

| Not tried | Expected effect |
|---|---|
| A reader leaves a server that lags while another replica of the log is current, if its shard's output waits for it | Latency would follow the fastest replica of each log instead of the slowest server of a zone. The span cache has removed the reason for staying, a second evaluation |
| The balancer relieves all busy nodes of a zone in one round | 4 to 11 saturated nodes a zone would be relieved in 10 s instead of one after the other |
| Ingest nodes on fewer, larger machines | A node's feed frames do not shrink with its share of the logs, so moving logs off a one-core machine frees little. With four cores the tunnel would not compete with the node |
| Replicas for a new log from a heap for each zone | Each opening compares all ingest nodes three times; that is the likely cost of the start |
