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
