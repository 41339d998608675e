# Pivara's latency on one-core machines

## Problem

At 2M events/s on 60 machines, acknowledgement p99 was 112 ms against 25, and fast hold p99 4.3 s against 2.

## Where the time goes

Measured on a slice with a tenth of the load: three ingest nodes, three workers and twelve producers. With ten shards, an ingest node has as
many streams there as in the full cluster, but fewer readers.

- **Packets.** An ingest machine with 3,000 packets and 7 MB a second spent 35 to 40% of its core outside the node, mostly in the tunnel.
  The node took 27%, of which feed evaluation was under a third and the JIT compiler a sixth.
- **The host.** Above about 70% busy, a machine loses 8 to 30% of its time to its host, in stalls. A timer of the highest priority was 14 to
  20 ms late at p99 on three of the six busiest machines, and 1.2 ms on an idle one. No scheduling inside the machine avoids that; only less work does.
- **Chunks.** `card_events` has 14 feeds, so an ingest node built 7,000 chunks a second, most with a few rows, and without yielding between the 140 of one span.
- **Commit notifications.** A producer that appended every 20 ms sent one between any two appends, which added half to an ingest node's packets.
  The old run had chosen 20 ms to save messages.

## Changes

One run each. "Slice" has `--shards 10` and `--batch-interval 10ms`.

| Change | Result |
|---|---|
| A group with many streams is read every 80 ms; a turn yields after each chunk; slices of 0.3 instead of 1 ms; a flush yields after 64 KiB | Slice: acknowledgement p99 89 to 61 ms, p99.9 134 to 82 ms, workers 1.70 to 1.46 cores, ingest 1.02 to 0.97. The four were not measured separately |
| Steady appends carry the committed offset | Simulator, one append every 16 ms: 378 messages a second before, at most 198 after |
| Producers with `-XX:TieredStopAtLevel=1` | Slice with one shard: p99 80 to 55 ms. Four JVMs on a core were still compiling after a minute. Their CPU rose from 1.15 to 1.40 cores |
| The first and the third, `--batch-interval 12ms`, three producers on a core instead of about four, sequencers on the controllers' machines, and 30 ingest nodes with 27 workers instead of 24 with 30 | 60 machines at `513b691`, which also has a feed period of 40 ms and pre-mapped heap pages: acknowledgement p99 41 ms, hold p99 2.04 s, seal to delivery p99 3.1 s |
| The second too, `--batch-interval 15ms`, and fast holds in their own stage | 60 other machines at `5f51ee4`, 280 s measured instead of 60: 42 ms, 2.7 s and 3.8 s. No further gain is shown. The first 10 s still had a backlog from the warm-up |

## What limits it

An event waits up to one batch interval, and each halving of that interval doubles the packets. At 12 ms, 70% of an ingest node's packets are appends and their
acknowledgements, 1,900 a second.

Logs are placed by count, but the 30 ingest machines were 49 to 89% busy with about equal entry counts. About a tenth of the producers stalled
for 35 ms in most seconds, against 15 to 20 ms for most others, probably because two of their replicas were on slow machines.

| Not built | Estimate |
|---|---|
| Place logs by the nodes' measured acknowledgement time | All machines near the mean of 68%, below the host's stalls. The first thing to try |
| Fewer polls and probes | 10% of an ingest node's packets |
| Send to the third replica only every 50 ms | 25% of the packets, but a stall of either other replica then delays the acknowledgement |

## With logs placed by load

Single runs at 2M events/s, on machines that differed from run to run. The [manual](../docs/scaling.md#pivara) has the final ones.

| Build | 60 one-core machines: acknowledgement p99, hold p99, seal to delivery p99 | Nine four-core machines |
|---|---|---|
| `1c2056dc` | 51 ms, 20 s, 14 s. Without any fault, 526 state transfers in 100 s, and nine evaluations of each row in one zone | 34 ms, 1.7 s, 2.2 s |
| The same with 21 ingest nodes and 36 workers; on nine machines, with two ingest nodes on each | 53 ms, 2.4 s, 4.2 s, with one zone collapsed | 35 ms, 1.8 s, 3.1 s |
| The span cache, and [moves by load](placement.md#moving-logs-by-load) | 45 ms, 3.0 s, 3.8 s | Producers started 12 s late, and two zones never caught up |
| The same, with appends to the slowest replica deferred | About 42 ms | About 31 ms on producer machines that were not saturated, and 1 ms more at p50. Packets fell by 5 to 10%, not 25%. Removed |
| `6bc56a07`, with batches every 16 ms and 27 ingest nodes; on nine machines, every 7 ms | 47 ms, 4.3 s, 4.3 s, after a warm-up of 80 s | 35 ms, 1.9 s, 2.2 s |

- **Idle traffic.** With the pipeline deployed and no events, an ingest machine had 670 packets a second and a worker 1,400 to 1,500, which took 20% of its core. They are mostly polls and probes, and were not reduced.
- **The producers' machines.** With 13 processes on four cores, the two slowest of nine machines had a p99 of 38 to 40 ms, and the fastest 28. The final runs have nine processes on each.
- **The disk.** On nine machines, 97 to 99% of the waits for a sync were under 10 ms, and their mean was 3 ms. A group commit every millisecond instead of two halved the mean on one-core machines.
- **A cold start with a backlog does not recover.** When producers started 12 s late, 60 machines were still 60 to 100 steps behind after two minutes. That is the same state as after a power loss.
- **Not isolated:** in two runs, a storm of state transfers began within 20 s of the first moves of logs. The first moves of shards, and in one run the close of a minute, came at the same time.
