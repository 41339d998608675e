# Runs on separate machines up to release b34eadf1

Unless its section says otherwise, every node runs as `sealflow node` on its own virtual machine with one AMD EPYC vCPU, 4 GiB of memory and
an 8 GiB data disk. All connections use mutual TLS. Producers and verifiers run on further machines. The network is
tunneled in software, which under load takes about half of a machine's core, and machines differ by up
to a factor of two. Each row is one run, and every output was verified.

| Target | Result |
|---|---|
| [Ten times the load](#ten-times-the-load): 20M events/s at 80% of linear | Met: 85% on 183 machines |
| [1,000 machines](#up-to-1000-machines): 70M events/s with a seal to delivery p99 under 1 s, while ten machines are lost | The rate is met, and nothing is lost. The latency is **missed**: 41 s. At 20M events/s on 267 machines it is 1.00 s |
| [Latency and messages](#width-in-the-simulator) that do not grow in proportion to the cluster | Met in the simulator, up to 999 nodes |
| [Pivara](#pivara) within p99 25 ms for acknowledgements, 2 s for holds and 1 s from seal to delivery | Holds: met on nine four-core machines. The others are **missed**: 27 to 29 ms, and 2.8 s, which is the close of the hour. All three are **missed** on 60 one-core machines |
| [No machine or zone](#under-faults) makes an output more than 3 s late | Met while a zone is cut off, and for most single faults. **Missed** when the zone returns (3.6 and 6.5 s), and for the faults marked there |
| [After a power loss](#a-power-loss-of-all-machines), acknowledgements within 15 s and current outputs within 90 s | **Missed**: 18 s, and outputs were about 80 s late when the load ended. Nothing was lost |
| Ten [failovers](#failover) of the sequencer, each under 1 s | Met: 0.50 to 0.90 s. A new controller leader takes 0.30 to 0.48 s |
| [A real hour](#a-real-hour) | Met on 15 machines, with at most 721 MiB of memory and 433 MiB of disk. The hour closes in 0.57 s. The run's output p99 is **missed**: 1.07 s against 1 s |

The commands are those of [Benchmarks](../docs/bench.md#several-machines), with the options given below.
"Cores" is the CPU time of the node processes, and "heap" the peak sum of their used heaps. The latency of
an acknowledgement includes the wait for the producer's next batch. [Sizing](../docs/sizing.md) derives a cluster's size from these runs.

## Ten times the load

At commit `3e35fcc`. For each million events per second there are 60 producers and 150,000 merchants:

    OPTIONS="--cluster cluster.yaml --rate 20000000 --producers 1200 --merchants 3000000 --warm-up 60 --duration 40"
    sealflow bench produce $OPTIONS --batch-interval 40ms --start-time $START --slice $I/16

| Sustained rate | Machines: controllers, ingest, workers | Cores | Events per CPU-second | Heap | Acknowledgement p99 | Seal to delivery p99 |
|---|---|---|---|---|---|---|
| 5M/s | 51: 3, 24, 24 | 8.3 | 606k | 8 GiB | 73 ms | 0.42 s |
| 10M/s | 93: 3, 45, 45 | 18.8 | 531k (88%) | 17 GiB | 87 ms | 0.98 s |
| 20M/s | 183: 3, 90, 90 | 38.9 | 514k (85%) | 33 GiB | 132 ms | 1.01 s |

No node exceeded 0.31 cores or 713 MiB of resident memory. The sizes are proportional to the rate, and their highest
rates were not sought. With the tunnel, an ingest machine is 60% busy at 20M/s. On 60 ingest machines, at commit `d7c10eb`, that
rate saturated them: all events were saved, and outputs were 57 s late.

## Up to 1,000 machines

`main` with 60 producers and 150,000 merchants for each million events per second. Ten machines of one zone, five ingest nodes and five workers, lose power 2 to 3 s before
a window closes, and do not return. A window closes every 10 s, and 50 s are measured. One consumer reads all outputs.

    OPTIONS="--cluster cluster.yaml --rate 70000000 --producers 4200 --merchants 10500000 --warm-up 95 --duration 50"
    sealflow bench produce $OPTIONS --batch-interval 100ms --clients 3 --start-time $START --slice $I/30

| | 267 machines, commit `2d8809fd` | 1,000 machines, commit `36f4750d` |
|---|---|---|
| Controllers, ingest nodes, workers, clients | 3, 126, 126, 12 | 3, 516, 450, 31 |
| Servers with more than one core | Controllers and the workers of the two busiest shards: two | Controllers and the workers of the three busiest shards: four. Of the next five: two |
| Warm-up, batch interval | 55 s, 40 ms | 95 s, 100 ms |
| Acknowledged | 20.0M events/s; 1.8 billion in all | 70.0M events/s; 8.5 billion in all |
| Acknowledgement p99; longest stall | 79 ms; 0.15 s | 183 ms; 1.4 s |
| Seal to delivery p50, p99; the limit is 1 s | 0.35 s, **1.00 s: missed** by 5 ms | **28 s, 41 s: missed** |
| Single windows | 1.06 s for the first, 0.76 s after the loss, and 0.40 to 0.62 s for the others | 24 to 43 s until the load ended |
| Median ingest machine, median worker machine | 60 to 75% and 42 to 48% busy | 72 to 75% and 34 to 43% busy, in the zones without a loss |
| The leader's event loop | 21 to 29% busy | 54 to 64% busy |

At 1,000 machines the outputs fell behind during the warm-up, and did not catch up under load. What limits them:

- **The slowest ingest machine of each zone,** probably. Every shard needs the rows of every ingest node of its zone, and a commit needs two zones. Of the 516
  machines, 22 were at least 95% busy, four or more in each zone, while the workers had time to spare. Their node process got 35% of the core. Their hosts withheld 23%, and
  the rest went to the tunnel and the kernel. No run has isolated this cause.
- **Rebalancing does not scale.** It moves logs off one busy node of a zone at a time, and a shard stays with a slow server as long as that has its next entries.
- **Opening thousands of logs at once overloads the leader.** With 4,200 producers on 516 ingest nodes, the leader changed six times in 21 s. The producers of this run were then restarted,
  and opened in 23 s. Start large numbers of producers gradually.

Width alone does not cause that delay. With 144 shards, two workers to a machine, 24 ingest nodes and 3.5M events/s, windows took 0.49 to 0.72 s, and 1.02 s after a loss
of six machines. The [journal](width.md) has all runs.

## Width in the simulator

Production nodes with three controllers and equally many ingest nodes and workers, at commit `4ff01900`. There are three producers for each shard, and each
sends one event and one mark every 100 ms. A frame costs its sender 100 µs, and nothing else takes time. Sealed latency counts from the end of a
window, so it includes up to 100 ms until the next mark. [Feeds](../docs/internals/feeds.md#scale) explains the mechanisms.

| Nodes (shards) | 51 (8) | 249 (41) | 999 (166) |
|---|---|---|---|
| Sealed output: longest latency | 202 ms | 317 ms | 357 ms |
| The same, after 2, 10 and 10 nodes of one zone are lost | 212 ms | 252 ms | 497 ms |
| Frames/s sent and received: leader, ingest node, worker, consumer | 329, 454, 392, 806 | 460, 1,016, 756, 1,374 | 463, 1,273, 804, 1,692 |
| `ARRIVAL` output: p50, p99 | 79, 126 ms | 124, 199 ms | 155, 269 ms |
| Frames/s there | 535, 643, 664, 876 | 534, 1,340, 1,070, 1,854 | 532, 2,647, 2,264, 3,116 |

Frames are those of the busiest process. Bytes of the control plane grow with the producers: each adds about 8 bytes to a step, which every node receives, and
0.4 to 1 KB/s to the leader's reports. An ordered stage with many shards has not been measured; each of its shards reads every cut.

`WideClusterTest` checks such limits with 120 shards and few ingest nodes. This runs it on 999 nodes, in about five minutes:

    bin/maven -pl testkit -am test -Dtest='WideClusterTest#sealedOutput*' -Dsurefire.failIfNoSpecifiedTests=false \
      -Dsealflow.shardCount=166 -Dsealflow.ingestNodesPerZone=166 -DargLine=-Xmx16g

## Pivara

2M events/s from 120 producer processes on 13 four-core machines, at commit `a1e84f73`, in two layouts of three zones:

| Layout | Nodes | Shards | `memory` | `--batch-interval` |
|---|---|---|---|---|
| Nine four-core machines with 16 GiB | One ingest node and two workers on each. One machine in each zone also has a controller that is a sequencer | 6 | `4GiB` | `10ms` |
| 60 one-core machines | 3 controllers that are sequencers, 30 ingest nodes and 27 workers | 9 | `2400MiB` | `12ms` |

    export SEALFLOW_JAVA_OPTIONS="-XX:+UseSerialGC -Xmx768m -Xmn32m -XX:TieredStopAtLevel=1"    # for producers
    OPTIONS="--workload pivara --event-start 2026-01-01T23:57:40Z --warm-up 120 --duration 45"
    sealflow bench produce $OPTIONS --cluster cluster.yaml --batch-interval 10ms --start-time $START --slice $I/120

The hour and the day close after 140 s instead of the workload's six minutes, so their windows hold fewer events. Each column has two runs, with the seeds 211 and 212.

| Measure | Nine four-core machines | 60 one-core machines | Limit |
|---|---|---|---|
| Acknowledgement p50 | 13, 13 ms | 12, 12 ms | |
| Acknowledgement p99 | **29, 27 ms** | **27, 40 ms** | 25 ms |
| Crossing to hold p99 | 1.65, 1.68 s | **2.02, 2.38 s** | 2 s |
| Seal to delivery p99 | **2.7, 2.8 s** | **4.4, 5.6 s** | 1 s |
| Latest sealed output outside the close | 0.52, 0.71 s | 1.05, 1.9 s | |
| Cores | 14.3, 14.4 | 20.2, 20.6 | |
| Median busy share of a data machine, with the tunnel | About 70% | About 70% | |

| Miss | What limits it |
|---|---|
| Acknowledgements | An event waits up to one batch interval, and then for two of three busy event loops and their disks. A shorter interval adds packets: 7 ms gave a p99 of 35 ms on nine machines. A one-core ingest machine handles 3,100 packets a second, and spends more time outside its node than in it |
| Seal to delivery | Most sealed records belong to the close of the hour and the day, which takes 3.2 s on nine machines and 5.2 to 6.5 s on 60 |
| Holds on 60 machines | Their normal latency is up to 1.6 s, with marks once a second, and they share each worker's thread with the close |

One-core machines are saturated for the first 100 s while the JIT compiler works. With a warm-up of 80 s, outputs were still seconds late.

### Under faults

One run on each layout at 2M events/s, with `--event-start 2026-01-01T23:50:30Z`, in the order of the rows. The 60 machines ran commit `6bc56a07`. A machine that lost power was restarted after 3 s.
Each cell gives the longest stall of acknowledgements, sealed outputs and holds, in seconds, until the next fault. The runs saved and verified 705 and 750 million events.

| Fault | Nine four-core machines | 60 one-core machines |
|---|---|---|
| None | 0.06, 0.6, 1.5 | 0.08, 1.1, 2.2 |
| One machine at half speed for 30 s; of the 60, an ingest machine and a worker for 35 s | 0.07, 1.4, 2.4 | 0.14, **26, 28** |
| A zone is cut off for 60 s, with the controller leader | 0.13, 0.8, 1.7 | 0.12, 2.0, 2.95, once that backlog had gone after 6 s |
| The zone returns | 0.10, 2.5, **3.6** | 0.16, **5.9, 6.5** |
| Power loss of a controller's machine in another zone | 0.26, **14, 15** | 0.85, **8.2, 9.2** |
| Power loss of the controller leader | Not run | 0.07, 1.1, 2.2 |
| Power loss of the third controller | Not run | 0.14, 1.1, 1.6 |
| Power loss of an ingest machine | Not run | 0.09, 0.5, 1.7 |
| Power loss of a worker | Not run | 0.08, 2.2, **3.3** |
| An ingest machine cannot send for 10 s | 0.07, 0.6, 1.8 | 0.29, 2.3, **3.02** |
| An ingest machine's disk at 20 operations/s for 15 s | 0.27, 0.7, 1.9 | 0.12, 1.1, 2.0 |
| A worker's machine is gone for 25 or 30 s, and returns with an empty disk | 0.05, 0.6, 2.8 | 0.08, 0.7, 1.7 |

| Miss | What limits it |
|---|---|
| Half speed on 60 machines | The other two zones were still behind from the warm-up, so the slowed zone was needed for commits |
| The zone returns | Its workers read their backlog from one healthy zone, whose ingest nodes then evaluate two to five times the input, and delay their own workers |
| The controller's machine | The former leader had not joined the voters again after the cut, so steps stopped for 8 s until the lost controller was back. The [cause](controller-restarts.md#a-removed-leader-that-never-returned) is fixed, and the run has not been repeated |

A zone that is behind gives no redundancy. Of the nine machines, two in the first zone were slow, and that zone was 20 to 50 s behind until 38 s after its return; the half-speed machine was one of them.
In a run at `6bc56a07`, in which that zone stayed behind, the loss of a machine in another zone delayed outputs by up to 34 s.

### A power loss of all machines

The machines restart after 4 s, and the load continues for 98 s. Times are from the restart. Nothing was lost.

| Measure | Nine four-core machines | 60 one-core machines | Limit |
|---|---|---|---|
| Half of the producers have an acknowledgement | 13 s | 11 s | |
| All have | **18 s** | **18 s** | 15 s |
| Lateness of outputs when the load ends | **78 s** | **83 s** | Current after 90 s |
| Outputs are complete, from the end of the load | 32 s | 44 s | |

Both misses are limited by CPU. Starting the JVMs, founding the controllers' group and registering the nodes take 7 to 12 s. Cold processes then take the producers' backlog, restore their checkpoints and compile, all on saturated machines.
Under load they replay more slowly than the input arrives; without it, about twice as fast. See [Headroom](../docs/sizing.md#headroom).

## Failover

Ten kills in a row at 2M events/s, at commit `6bc56a07`. Each process was restarted after 1 s.

| Killed | Cluster and options | Result |
|---|---|---|
| The active sequencer, every 8 s | 15 one-core machines: 3 controllers, 3 sequencers, 6 ingest nodes and 3 workers. `--workload sequence --warm-up 25 --duration 88` | The longest time from an event to its delivery was 0.50 to 0.90 s, against 0.25 s without a fault. The 213 million events were numbered without a gap or a duplicate |
| The controller leader, every 10 s | The nine four-core machines. `--time-scale 3600 --warm-up 25 --duration 102` | Another controller led after 0.30 to 0.48 s. No output was more than 0.54 s late |

A killed process is noticed by its refused connections. A silent one takes a [timeout](../docs/internals/controllers.md#restarts): after the zone was cut off, another controller led within about 1 s.

## A real hour

`--time-scale 1 --event-start 2019-12-31T23:59:00Z --warm-up 60 --duration 3605` at 2M events/s, on three
controllers, six ingest nodes and six workers, with four producer processes, at commit `6bd4960`.

| Saved events | Cores | Acknowledgement p99, p99.9 | Seal to delivery p50, p99 |
|---|---|---|---|
| 7,300,000,000 | 1.9 | 18 ms, 25 ms | 0.41 s, 1.07 s (limit 1 s: **missed**) |

Three windows close in the run. The whole hour was delivered within 0.57 s, and the last five seconds within 0.34 s. The miss
is the minute before the hour, which took 1.18 s and was the first close in each process.

| MiB on the fullest machine, until minute | 5 | 15 | 30 | 45 | 61 |
|---|---|---|---|---|---|
| Worker: resident memory, disk | 661, 9 | 672, 9 | 676, 9 | 680, 9 | 721, 9 |
| Ingest: resident memory, disk | 285, 433 | 289, 433 | 291, 433 | 295, 433 | 304, 433 |
| Controller: resident memory, disk | 168, 2 | 170, 2 | 174, 3 | 179, 4 | 183, 5 |

## A billion cards

**Question.** Does the state store keep its rate at ten times the cards that one machine holds, and while a lost machine is rebuilt? One run at `b5907eba`:

    OPTIONS="--cluster cluster.yaml --workload history --cards 1000000000 --rate 2000000 --warm-up 60 --duration 690 --seed 304"
    sealflow bench deploy $OPTIONS --shards 6
    sealflow bench produce $OPTIONS --batch-interval 20ms --clients 2 --start-time $START --slice 0/1

Nine servers had six cores, 24 GiB of memory and 24 GB of free disk each. Six would have needed 23 GB each at the measured 15 GB. Each ran an ingest node and two workers with `memory: 1536MiB`, and three also a controller.
The cards were filled until about second 515. One server was destroyed at second 565, and its nodes started on an empty disk at 610.

| | |
|---|---|
| Events | 1.47 billion, all verified; the rate was sustained |
| State of one replica | 4.0 GiB in memory, 34 GiB on disk |
| Server cores | 17.8. The cards' stage took 2.8 for one replica during the fill, and 1.2 afterwards |
| Acknowledgements: p99, longest | 35 ms, 146 ms |
| Seal to delivery of the cards: p50, p99, p99.9 | 173 ms, 553 ms, 2.15 s |
| Longest lateness | 0.64 s during the fill, 2.3 s at its end, and 2.85 s while the lost replicas were copied |

The lost replicas were first rebuilt on the other machines of their zone, and moved back from about second 700. One of those machines had no space for a further copy, refused it, and reported a full journal meanwhile. Its error blamed the largest sink, not the copy.

## 500 machines

**Question.** Does the latency still follow the slowest ingest machine of a wide zone, and does the leader survive thousands of openings at once? No more than 500 machines were available, so this is
the layout of the run on 1,000 machines at half its width, with the same load on each machine. One run at `125aedde`: 3 controllers, 255 ingest nodes, 225 workers, 17 clients and 75 shards.

    OPTIONS="--cluster cluster.yaml --rate 35000000 --producers 2100 --merchants 5250000 --warm-up 110 --duration 60 --seed 305"
    sealflow bench produce $OPTIONS --batch-interval 100ms --clients 3 --start-time $START --slice $I/16

Five ingest machines and five workers of one zone were cut off at about second 138. The hosts withheld more CPU than in earlier runs: a quarter or more on a tenth of the machines, and up to 64%.

| | |
|---|---|
| Events | 4.99 billion, all verified; the rate was sustained |
| Openings | All 2,100 at once, without an election |
| Seal to delivery p50, p99 | 1.08 s, **2.74 s: missed** |
| The latest record of each window | 2.8, 1.9 and 1.4 s before the loss; 1.8, 2.7 and 2.4 s after it |
| Acknowledgement p99; longest stall | 387 ms; 1.2 s |
| Median ingest machine and worker machine | 52% and 40% busy; the busiest 90 to 100% |
| The leader's event loop | 30 to 40% busy |
| Delay of a shard's second replica just before a close | 0 to 0.16 s for the median shard; at most 0.8 s, except 5.9 s once for a shard that had lost a replica |

- **No backlog remains,** although some ingest machines were as slow as those that caused the 41 s. The delay arises within each close.
- **The warm-up was up to 20 s late.** The machines compiled, and a round's fixed cost kept the median ingest loop 45% busy at a fifth of the rate. Workers copied 78 checkpoints, and the leader moved 15 replicas. All were current by second 80.

**Next question.** Windows took 0.4 to 0.6 s on 267 machines with as many records for each shard. Has the close itself become slower since 25aab069? Ten shards with the same load answer that, with both builds on the same machines.

## 25aab069 against 125aedde on 72 machines

3 controllers, 36 ingest nodes, 30 workers and 3 clients; three alternating runs of each build, all verified and sustained.

    OPTIONS="--cluster cluster.yaml --rate 4700000 --producers 280 --merchants 700000 --warm-up 70 --duration 40"
    sealflow bench produce $OPTIONS --batch-interval 100ms --clients 3 --start-time $START --slice $I/2

| | 25aab069 | 125aedde |
|---|---|---|
| Seal to delivery p50 | 185 to 194 ms | 218 to 226 ms |
| Seal to delivery p99 | 277 to 391 ms | 396 to 460 ms |
| Acknowledgement p99 | 129 to 135 ms | 134 to 138 ms |
| Ingest cores | 3.5 to 3.6 | **4.5 to 5.0** |
| Worker cores | 3.5 to 3.7 | **4.3 to 4.5** |

**The close has not become much slower,** and no step of the one worker that was inspected took more than 150 ms. So the 2.7 s on 500 machines come from the width or from the hosts' withheld CPU, since a window waits for the slowest of 75 shards. No run has separated those two.

**The CPU has regressed by 20 to 32%** in this layout, where each node is lightly loaded and still compiles. A further run of each build under a profiler gave:

| For one node | 25aab069 | 74ce0c7d |
|---|---|---|
| Ingest: syncs a second | 57 | 160 |
| Ingest: TCP segments in and out a second | 2,330 and 4,910 | 2,960 and 5,610 |
| Ingest: samples of all nodes | 53,000 | 60,600. Of the increase, 2,200 are wake-ups, 1,400 syncs, 1,100 writes and 600 compilation |
| Worker: samples of all nodes | 48,500 | 52,900. Of the increase, 1,800 are compilation and 1,600 `SlotStore.copyToSnapshot` |

**Wrong guess: the client's shorter linger causes the syncs.** The commit "Let infrequent batches of a client wait for each other" let batches wait for 15% of their period, up to 7.5 ms, instead of 1.5 ms.
It reduced the syncs of a simulated client, but left 165 and 166 a second here, against 167 without it, and was reverted. The other candidates are untried: a client's [further loops](client-loops.md), which flush separately,
and the [group commit](group-commit.md), which does not wait for senders with a period above 25 ms.
