# Where the time goes at full size

## Questions for separate machines

1. `pivara` at 2M events/s takes about 9 cores on one machine and 26 on nine. Which threads, system calls, packets and writes make the difference? Loopback hides the cost of packets and wake-ups, so this needs the nine servers.
2. After a power loss that drops unsynced writes, what does each phase of the recovery wait for? One machine cannot drop them.
3. On the largest cluster available, which machines are last when a window of `main` closes, and why?

## Method

All machines are virtual, on shared hosts that withhold up to 40% of some machines' time. Their network is tunneled in software, by a process on each machine. Each machine sampled `/proc` every second, or every ten in the wide cluster.

| Job | Machines | Command |
|---|---|---|
| `pivara`, 2M events/s | Nine servers with eight cores in three zones. Each has two ingest nodes in one process and four workers in another, with `memory: 3GiB`; three also have a controller. Two producer machines and a verifier | `--workload pivara --event-start 2026-01-01T23:58:15Z --warm-up 60 --duration 150`. The servers lose power at second 138, and restart 5 s later |
| `main`, 35M events/s | **500, because 1,000 were refused**: 3 controllers, 255 ingest nodes, 225 workers and 17 clients. Servers have one core, except for the controllers and the workers of the eight busiest shards | `--rate 35000000 --producers 2100 --merchants 5250000 --warm-up 110 --duration 60`, with `--batch-interval 100ms`. Ten servers lose power at about second 130 |

The limits are estimates:

| Limit | Count |
|---|---|
| `pivara`: 3 cores | 2 for a hand-written loop that computes three copies without I/O, and 1 ns for each of the 1 GB/s that are received, stored and passed to workers |
| `main`: 9 cores at 35M events/s | The [floor](main-job-speed.md) of 0.5 cores for 2M events/s |
| An acknowledgement: half the batch interval and 4 ms | A round trip of 3 ms and a sync |
| A close of `main` on 500 machines: 0.35 s | 0.1 s between steps, 0.04 s for a shard to emit 70,000 rows, and 0.21 s for the one consumer to take 5.25M |
| A power loss: 12 s | 3 s to start, and about 17 s of input to replay, of which 72 cores can take three times the rate. That counts 5 s of outage and checkpoints that are 9 s old |

## First table

Commit `6c7d3edb`, which is as fast as release 0.4.0. `pivara` was verified. For `main`, 6 of 17 key slices were; the other verifiers [could not connect](bug-metadata-relay-livelock.md).

| | Measured | Limit | Half done | 90% | Last |
|---|---|---|---|---|---|
| `pivara`: busy cores, steady | 28.6 and 31.3; 0.4.0: 29.5 | 3 | | | |
| An acknowledgement | | 9 ms | 34 ms | | 357 ms (p99) |
| A sealed record | | | 0.70 s | | 1.54 s (p99) |
| After the restart: servers have joined | | 3 s | 7.5 s | 7.7 s | 8.0 s |
| Producers have an acknowledgement | | 3 s | | | 18 s; the first after 6 s |
| Outputs are current | **Not under load**: 40 s late after 65 s; 362 checkpoints copied | 12 s | | | |
| `main`: cores of the node processes | 171 | 9 | | | |
| The window at second 10, by shard | | 0.35 s | 5.8 s | 24 s | 27 s |
| At second 60 | | | 10 s | 67 s | 77 s |
| At second 120 | | | 28 s | 84 s | 102 s |
| At second 160 | | | 47 s | 77 s | 109 s |

| Share of the machines' time | Computing | Kernel, without the tunnel | Tunnel | Waiting for the disk | Withheld | Idle |
|---|---|---|---|---|---|---|
| `pivara`, steady | 25% | 11% | 4% | 4% | 17% | 38% |
| `pivara`, catching up | 42% | 16% | 4% | 3% | 13% | 22% |
| `main`, the median ingest machine at second 100 to 130 | 22% | 26% | 12% | 1% | 5% | 32% |
| The median worker machine | 36% | 17% | 7% | 0% | 6% | 37% |

| `pivara`'s cores, by a profile | Workers | Ingest nodes and controllers |
|---|---|---|
| Components; evaluating feeds | 7.1 | 1.9, of which 1.0 encode for 12 shards |
| Waking up, and reading and writing sockets | 3.7 | 2.8 |
| Checkpoints; syncs | 1.0 | 0.8 |
| Timers and bookkeeping, for 36 shard replicas on each worker | 3.0 | 1.5 |
| Compilers and collectors | 1.0 | 0.6 |

Each second, the servers exchange 56,000 packets, switch context 330,000 times, flush their disks 5,000 times, and write 290 to 330 MB for 96 MB of entries.

| Why the last were last | So |
|---|---|
| `pivara`, steady: the machines are busy, and less than half of it is the pipeline's own work. The slowest requests meet the three machines whose hosts withhold 30 to 40% | Give each less to do: fewer messages, wake-ups, checkpoints and syncs |
| `pivara`, catching up: the ingest processes take 17 cores instead of 7, because readers at different offsets have the same input evaluated again | Share that work |
| `main`: most machines waited, for faults of coordination. The balancers [moved 150 replicas](bug-slow-replica-move-storm.md) and thousands of logs. The last shards were the busiest ones, which had been moved to one-core machines, and those below a [stale relay](bug-metadata-relay-livelock.md). Twelve live producers expired | Change how they coordinate |

## Second table

Commit `f58a7cd4`; three small fixes followed it. Every run was verified.

`pivara` in three alternating pairs on the same nine servers, with `--event-start 2026-01-01T12:58:25Z --warm-up 55 --duration 45`:

| | Release 0.4.0 | `f58a7cd4` | Limit |
|---|---|---|---|
| Busy cores, with the kernel and the tunnel | 25.7, 25.5, 26.3 | 22.6, 24.0, 25.3 | 3 |
| Of which the node processes | 18.6, 18.6, 19.2 | 16.7, 17.5, 18.2 | |
| Cores that the hosts withheld | 5.7, 2.0, 6.1 | 3.3, 5.5, 9.1 | |
| Thousand packets a second | 66, 65, 66 | 51, 51, 51 | |
| MB/s written, for 96 of entries | 339, 354, 354 | 237, 236, 248 | 96 |
| Thousand flushes a second | 6.1, 7.0, 5.7 | 5.6, 5.4, 4.6 | |
| Acknowledgement p50, ms | 12, 16, 14 | 12, 14, 14 | 9 |
| p99 | 25, 95, 29 | 20, 34, 30 | |
| Seal to delivery p50, s | 0.38, 0.40, 0.45 | 0.34, 0.45, 0.41 | |
| p99 | 0.72, 0.74, 0.71 | 0.64, **1.08**, 0.69 | |
| Hold p99, s | 1.40, 1.44, 1.40 | **1.43**, 1.44, **1.49** | |

The other rows are single runs.

| | Measured | Limit | Half done | 90% | Last |
|---|---|---|---|---|---|
| After a power loss: servers have joined | | 3 s | 6.2 s | 6.3 s | 6.4 s |
| Producers have an acknowledgement | | 3 s | | | 18 s; the first after 4 s |
| Outputs are current | 37 s, with 46 checkpoints copied. At `1293ad7e`, on busier hosts, 52 s | 12 s | | | |
| `main` on 500 machines: cores of the node processes | 104 | 9 | | | |
| An acknowledgement, with batches every 100 ms | | 54 ms | 92 ms | | 212 ms (p99) |
| The window at second 10, by shard | | 0.35 s | 2.3 s | 2.6 s | 4.4 s |
| At second 60 | | | 1.1 s | 5.1 s | 5.7 s |
| At second 90, with an election | | | 6.2 s | 6.8 s | 8.8 s |
| At second 120 | | | 0.7 s | 0.8 s | 1.4 s |
| At second 130, after ten machines were lost | | | 1.4 s | 2.1 s | 2.9 s |
| At second 160 | | | 0.6 s | 0.9 s | 0.9 s |

From second 110 on, seal to delivery had a p50 of 0.83 s and a p99 of 2.75 s. The producers' machines had eight cores instead of four, because one had been short of CPU in [a run between the tables](wide-balancing.md#the-second-run-on-500-machines).
Release 0.4.0 had [once reached 2.74 s](separate-machine-runs.md#500-machines) in this layout. So the changes remove a collapse, and do not make a good run faster.

| Share of the machines' time | Computing | Kernel, without the tunnel | Tunnel | Waiting for the disk | Withheld | Idle |
|---|---|---|---|---|---|---|
| `pivara`, steady, the second pair | 19% | 11% | 4% | 3% | 8% | 54% |
| `pivara`, catching up | 49% | 17% | 4% | 3% | 2% | 23% |
| `main`, the median ingest machine | 18% | 20% | 13% | 2% | 5% | 40% |
| The median worker machine | 18% | 13% | 8% | 0% | 3% | 59% |

At second 90 all shards were late together, because the controllers changed their leader; they had also done so at second 10. The causes are not established. After the loss, the last shards were those that had lost a replica.

## On one machine

Three alternating, verified runs on 32 cores. The host withheld up to 877 CPU-seconds from a round of the first four rows, so they show no gain.

| | Release 0.4.0 | `f58a7cd4` |
|---|---|---|
| `main`, server cores | 1.98, 1.68, 2.08 | 1.96, 1.30, 2.20 |
| Times the events per CPU-second of Kafka with Flink, which did not sustain the second round | 1.7, 2.0 | 1.7, 1.9 |
| `pivara`, server cores. The release did not sustain the first round, and neither build the third | 12.7, 9.2, 9.2 | 9.9, 8.2, 10.3 |
| Its hold p99, s | 7.3, 2.5, 18.7 | 2.1, 2.0, 13.5 |
| `main` at 14M events/s: millions acknowledged | 7.5, 14, 14 | 14, 14, 14 |
| The longest wait for an acknowledgement, s | 10.6, 0.13, 0.08 | 0.14, 0.20, 0.11 |

Only the first run on the new machine was overloaded, so the last rows do not show that its stall is gone.

## What stands in the way

| Target | Result | Obstacle |
|---|---|---|
| At twice the capacity: no wait of 2 s, no election | **Missed.** 2.0 to 4.0 s instead of 8 to 25, and one election in three runs. [A link alone](gains-by-change.md#a-saturated-link): 1.9 to 2.2 s instead of 8.4 to 9.2 | [Checkpoints and Raft share the saturated disk](send-window.md) |
| `pivara` on nine servers: half the cores | **Missed.** 6% fewer, by the medians | All [frames between servers](server-messages.md) cost about 3 cores, and the tunnel 3. The rest is spread over 1,296 shard replicas that each get little input at a time. With `--shards 4`, one run took 19.8 cores against 25.0 before it, with no worse latency than that. The default stays, because no rule can tell before there is data whether one stage needs all workers |
| 1.3 bytes written for each byte | **Missed.** 2.5 instead of 3.6 | [Checkpoints of the cards](disk-writes.md), whose age a recovery pays for |
| `main`: no worse than `25aab069` | Met on [one machine](append-cost.md); not compared on many | |
| Five times the peer | **Missed.** About twice | [The kernel, probes and compilers alone use that budget](append-cost.md) |
| Current 24 s after a power loss | **Missed.** 37 and 52 s; before, twice not within 65 s | [Cold code](power-loss-recovery.md): the compilers take 460 CPU-seconds |
| 5,000 producers open | [Met](open-storm.md) | |
| Added ingest nodes end an overload | **Missed** | [A step needs the slowest of them](ingest-scale-out.md) |
| p99 under 1 s on the largest cluster | **Missed.** 2.75 s on 500 machines | A window waits for the slowest of 75 shards and 2,100 producers, on hosts that withhold 30% or more from a tenth of the machines. A shard that is behind has [every server evaluate its input again](wide-balancing.md) |

**Open:** when one zone of the nine servers lost power, with the leader, single holds were 9 and 11 s late in one of two runs, and 4.4 s in one run of release 0.4.0. The other outputs were under 1 s late. Their delay began when the first node was declared unreachable. `main` on one machine did not reproduce it. Nor did twelve simulations of an `ARRIVAL` stage on 24 nodes, in which a zone fell silent: sampled once a second, no more than 0.11 s of output was ever missing. With `--fault zone-pause` on 15 processes at 20,000 events/s, the latest of 14 holds took 1.3 s. In 18 further simulations of up to 57 nodes with relays, which timed every record, none was more than 0.6 s late. So the bug has no expected failure.
