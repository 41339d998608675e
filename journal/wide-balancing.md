# Moving logs in a wide cluster

## Problem

On 500 machines at 35M events/s, outputs of `6c7d3edb` fell over 100 s behind while the median machine was a third idle.

| Observation | Figure |
|---|---|
| Logs that an ingest node held after 89 s; 25 without moves | Median 48, at most 86: about 5,900 moves in 70 s |
| Metadata that every node received | About 1.7 MB/s, of which steps were 0.06 |
| So the size of a roll | About 17 KB. A log's record has the digests of its last events, and is written whole |
| A relay of the top level, on one core | Sent 10 to 18 MB/s, and had no idle time. The balancer took its logs, which added rolls |
| Its 40 descendants | Stayed at one metadata version from about second 105 |

A log is written again when its old segment is trimmed, and twice when a segment leaves a dead node. The shares of the four causes below were not measured.

## Changes

| Cause | Change | Evidence |
|---|---|---|
| A node lost logs if it was 0.15 above the *lowest* load of its zone. Among 85 nodes, most are | The reference is the lowest load of up to four nodes, and approaches the median with more | `LogPlacementTest`, 96 nodes: only the busiest lose logs |
| A load that the logs do not cause, such as a relay's, never fell, so the moves never ended | A node keeps half of the zone's mean traffic, or a quarter if its load is high. Moves are rationed: 64 a second divided by the zone's nodes, at least 1.5, saved for up to 8 s | The same test |
| A process that stalls for a second suspects all replicas of all its logs. Only rolls off one replica were rationed | Ten such rolls a second, unless the leader also misses a suspected node | `ProducerStormTest`: under 30 of 300 logs roll |
| A truncation trims all logs at once, and the segments of a dead node move at once | Byte budgets that are divided by the cluster's nodes: 128 and 512 KB/s with 500 | Only the budget is tested |

The first division of logs among added nodes is not rationed, and neither are rolls off dead nodes.
The balancer no longer pauses in all zones while any roll is pending, so that the busiest nodes are served first.

**Cost.** With 170 nodes in a zone, relieving ten saturated ones of eight logs each takes about 45 s. Their readers leave them sooner by themselves.
With 500 nodes, the closed segments of 250 logs get their third replica within about 8 s instead of one.

## A window that closes while a log moves

The readers of a moved log open new streams, which a server first served in its next period, even if a step was waiting. A period lasts 280 ms with 150 shards.
A stream that opens below the offsets of the last releasing step now starts a pass at the next tick.

`WideClusterTest` drains nodes in turn, with the period of 180 shards. Longest latency of sealed output, seeds 1 to 3:

| Before | After |
|---|---|
| 687, 639, 511 ms | 469, 443, 481 ms |

The rest is the reader's tick of 80 ms before it follows the roll, and the server's of 40 ms.

## The second run on 500 machines

One verified run at `8cfbd843`, which also had the [fix of the relays](bug-metadata-relay-livelock.md) and [fewer moves of shards](bug-slow-replica-move-storm.md). No producer expired, and every node's metadata was current.

| | `6c7d3edb` | `8cfbd843` |
|---|---|---|
| Logs that an ingest node held after 89 s: median, most | 48, 86 | 27, 42 |
| The leader: MB/s sent, and busy share of its loop | 28 to 37, 75% | 5 to 6, 33% |
| Seal to delivery | Over 100 s | p50 3.3 s, p99 17.6 s: **missed** |

Who was last, from each shard's last record of a window:

| Windows | First, median and last shard | Cause |
|---|---|---|
| Second 50 | 0.8, 1.0, 1.6 s | |
| Seconds 60 to 90 | 2.9 to 9.1, 3.7 to 10.4, 4.5 to 18.6 s | Even the first shard was late, so the step was. One of the 16 producer machines lost half its CPU to its host, and had 4 to 8% idle time once the rate was full. Only its acknowledgements stalled, for 4.3 s when the measurement began. A step needs every producer's mark. The marks themselves were not traced |
| Seconds 130 to 160 | 0.6 to 3.2, 1.1 to 3.9, 11.6 to 22.4 s | A few shards stayed behind after that backlog. The last, shard 0, and most often the next, shard 16, had just had a replica moved |

A single shard that is behind needs every server of its zone to evaluate all rows again for its 75th of them, after the current readers. So it probably gains only what the busiest server can spare, and those had under 10% idle time while its worker had 60%. No run has isolated that.

After the loss of five ingest nodes, one node held 165 logs and copied 31,000 entries. Its host withheld 60% of its core, so the balancer had left it the fewest logs, and it was therefore chosen for every closed segment.
Closed segments now follow their log's last segment, and a relieved node counts as overloaded for two minutes. `LogPlacementTest` has both cases. The segments of closed logs still go to one node.

## Not built

| Option | Expected effect | Why not |
|---|---|---|
| Send the digests only to a log's replicas | A roll would cost about 100 bytes on every other node | A replica that misses the leader's direct message relies on the metadata. It needs a second way to get the state, and a new format |
| Relays that hold no logs | No relay would be saturated by both | The tree would depend on the placement |
| TLS handshakes of the controllers on other threads | One takes 1 to 1.4 ms of the leader's loop | 1,000 connections within 3.4 s caused no election on one machine |

No change has been measured by itself on separate machines.
