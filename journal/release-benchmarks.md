# Benchmarks of the releases up to 25aab069

## Results on one machine

A virtual machine with 32 AMD EPYC vCPUs, 125 GiB of memory and one ext4 disk runs all nodes and clients. It
is otherwise idle, and its memory has been written once, because a fresh virtual machine maps new pages slowly. Unless its section or row says otherwise, every run was verified
and is of commit `8b77af4`. The [raw runs](one-machine-runs.md) have the seeds.

### Pivara at 2M events/s

Three alternating, verified runs each of `bin/sealflow bench --workload pivara` on release 0.1.0 and on commit `36f4750d`, with the seeds 1601 to 1603.
Each has 20 s of warm-up and 350 s measured, in which an hour and a day close. The host withheld 529 s of CPU time from the release's first run.

| Measure | 0.1.0 | `36f4750d` | Target |
|---|---|---|---|
| Server cores | 8.81, 7.31, 7.47 | 7.18, 6.85, 7.18 | Half of 0.1.0: **missed**; 4% and 6% less in the undisturbed pairs |
| Client cores | 0.50, 0.46, 0.47 | 0.55, 0.52, 0.55 | |
| Peak memory, GiB | 35.2, 29.1, 29.0 | 19.0, 19.0, 19.1 | Half of 0.1.0: **missed**; 34% less |
| Acknowledgement p99, ms | 56, 31, 38 | 24, 23, 24 | 25: met |
| Crossing to hold p99, ms | 11,461, 1,574, 1,566 | 1,441, 1,434, 1,440 | 1,500: met |
| Seal to delivery p99, ms | 1,278, 1,440, 1,516 | 975, 742, 790 | 1,000: met |

Nine workers take 72% of the cores, and three ingest nodes 26%. No single part limits the result. These are the shares of their CPU time in a profile of
`52a4cbcb`, taken for 25 s about a minute into the load, when the compiler is busier than later:

| Workers | | Ingest nodes | |
|---|---|---|---|
| Finding state, mostly cache misses | 17% | Partitioning and encoding the feeds | 23% |
| Custom components | 16% | Lookups, maps, filters and combining | 19% |
| Thresholds and aggregates | 12% | System calls | 19% |
| Buffering, sorting and routing rows | 19% | Other work of the feed server | 14% |
| Compiler | 13% | Decoding entries | 7% |
| Checkpoints | 5% | Compiler and collector | 4% |
| Network, logs, decoding, collector and the rest | 19% | Appends and the rest | 15% |

A worker's largest table takes about 400 MB, at 60 bytes for each of its 6.7 million cards. Each worker process also has a fixed cost: in one short run,
`--workers 6` took 0.9 cores and 2 GiB less, with outputs 0.6 s later.

Higher rates had one verified run each, with `--event-start 2026-01-01T23:58:58Z` and 75 s of load, of which 30 to 35 s were measured. The target of 6M is **missed**.

| Options | Commit | Server cores | Result |
|---|---|---|---|
| `--rate 4000000 --ingest-nodes 6 --workers 15` | `52a4cbcb` | 16.6 | Sustained, with acknowledgement p99 48 ms and output p99 1.3 s |
| `--rate 5000000 --ingest-nodes 6 --workers 18` | `52a4cbcb` | 21.0 | Sustained, with acknowledgement p99 129 ms and output p99 1.5 s |
| `--rate 6000000 --ingest-nodes 9 --workers 18` | `64bc27f5` | 29.0 | Not sustained: acknowledgement p99 5.7 s |

### The main job at 2M events/s

Ranges of three alternating runs of `bin/sealflow bench --warm-up 20 --duration 30`, and of the same job on Kafka 4.4 and Flink 2.2 (the
peer) with fsync, three replicas and exactly-once output. Other jobs used up to about ten cores meanwhile, which raises all three columns.

| Measure | Sealflow, `36f4750d` | Release 0.1.0 | Peer | Target |
|---|---|---|---|---|
| Server cores | 1.62-1.68 | 1.47-1.55 | 5.37-5.83 | |
| Client cores | 0.65-0.69 | 0.55-0.58 | 2.41-2.84 | |
| Events per server CPU-second | 1,193k-1,232k | 1,293k-1,363k | 345k-374k | 5x the peer: **missed**, 3.3x to 3.5x |
| Events per total CPU-second | 848k-880k | 941k-984k | 232k-258k | |
| Peak server memory, GiB | 3.3-3.4 | 3.9-4.0 | 8.5 | |
| Acknowledgement p99, ms | 20-24 | 18 | 128-257 | 25: met |
| Acknowledgement p99.9, ms | 26-27 | 23-25 | 149-363 | 50: met |
| Seal to delivery p99, ms | 177-253 | 150-224 | 926-1,471 | 250: met in two runs |

The servers take 5 to 14% more CPU time than those of the release, and the client 12 to 24% more. The client computes the digests with which a
retry is checked. The workers' state table needs less memory and takes longer to probe.

On an otherwise idle machine, commit `2ca6fa75` took 1.25 server cores and the release 1.15, in one run side by side. That is about 620 ns
per event, against a [floor of about 260 ns](main-job-speed.md). About a sixth of it is the JIT compiler, whose share falls as a run continues.

The peer computes one copy and Sealflow three. The peer's events have the same merchant, card, amount and
status distributions, but no disorder and simpler currency, country, category and channel values. It
filters nothing, and tests only an hour's final total for a hold. Its harness is not in this repository.

### The cost of the corrections

Ranges of three alternating runs at 2M events/s, all verified and sustained. They are shorter than the runs above, so compare only the columns of one workload.

    bin/sealflow bench --warm-up 10 --duration 15
    bin/sealflow bench --workload pivara --event-start 2026-01-01T23:59:30Z --warm-up 20 --duration 20

| | `main`, `b34eadf1` | `main`, `7b9157f9` | `pivara`, `b34eadf1` | `pivara`, `18e9e299` |
|---|---|---|---|---|
| Server cores | 1.63-1.96 | 1.94-2.21 | 9.3-11.2 | 12.2-14.3 |
| Peak server memory, GiB | 3.3 | 3.3-3.4 | 14.2-14.5 | 16.3-16.4 |
| Acknowledgement p99, ms | 23-216 | 28-31 | 25-30 | 30-47 |
| Seal to delivery p99, s | 0.24-0.50 | 0.27-0.32 | 1.01-1.35 | 1.16-1.27 |
| Crossing to hold p99, s | 10.1 | 10.1 | 1.49-1.59 | 2.36-2.67 |

Three pairs with `fd6cb2a5` were worse for `pivara`: 11.2-12.4 and 11.9-15.9 server cores, with acknowledgement p99s of 28-35 and 33-56 ms.
Three pairs with `a6e520ca` ran on a host that withheld 280 to 980 CPU-seconds from each run. All were verified, but neither commit sustained `pivara`
(13.5-16.5 server cores for `b34eadf1`, and 14.7-17.4), and `main` took 2.9-3.7 and 3.6-4.3.

### Thirty minutes

In one run with `--duration 1800`, on four cores of a busy machine, disk use stayed between 1.52 and 1.55 GB from the fifth minute on.
The old generations of the sampled ingest node and worker stayed under 50 and 100 MiB. Resident memory, which keeps each node's peak, was 4.09 GB
after 5 minutes, 4.14 GB from 9 to 17, and 4.23 GB at the end.

### Other loads

The rows of `main` and `sequence` have 15 to 20 s measured. Unless they name a commit, they are of `36f4750d`, while other jobs used about ten cores.

| Options of `bench` | Runs | Server cores | Result | Target |
|---|---|---|---|---|
| `--rate 24000000`, `2ca6fa75`, idle machine | 1 | 13.8 | Sustained, with acknowledgement p99 58 ms and output p99 377 ms. The peer's highest rate was 6M | 4x the peer: met |
| `--rate 24000000` | 1 | 22.9 | Verified, but **not sustained** beside the other jobs: acknowledgement p99 6.7 s | |
| `--seal-interval 10s` (hourly marks) | 1 | 3.5 | Acknowledgement p99 23 ms, output p99 525 ms | 25 ms and 1 s: met |
| `--hot-merchant-share 0.5` | 1 | 1.8 | Acknowledgement p99 55 ms, output p99 213 ms | 25 ms: **missed**; 1 s: met |
| `--workload sequence --rate 5000000` | 1 | 3.2 | Sustained, with acknowledgement p99 31 ms and output p99 187 ms | 5M: met |
| `--workload pivara --coordination global_order --workers 3 --ingest-nodes 3 --event-start 2026-01-01T23:59:25Z`, at 500,000 and 600,000 | 1 each | 3.4, 4.0 | Sustained, with output p99 1.6 and 3.4 s. At `3788327`, 800,000 was not | |

### Faults at 2M events/s

`bin/sealflow bench --time-scale 3600 --fault KIND`, with `--workload sequence` instead of the time scale
for the sequencer. The figures are ranges of the longest stall in ms. An output stall includes the normal latency of about 150 ms.
Kills and pauses of ingest nodes, workers, the sequencer and the controller are of commit `36f4750d`. The other rows, and the text below, are of release 0.1.0.

| Fault | Injections | Acknowledgements | Outputs | Target |
|---|---|---|---|---|
| `ingest-kill`, `ingest-pause` | 3, 3 | 18-26 | 141-360 | 50 ms and 500 ms: met |
| `ingest-wipe`, `ingest-rollback` | 1, 2 | 27-29 | 188-189; 5,111 while catching up after a power loss | |
| `worker-kill`, `worker-pause` | 2, 2 | 17-20 | 148-221 | 500 ms: met. Three replicas again within 10 s |
| `sequencer-kill`, `sequencer-pause` | 2, 2 | 25-28 | 323-664 | 1 s, no gap or duplicate: met |
| `controller-kill` | 3 | 17-34 | 137-740 | 1.5 s, ingest unaffected: met |
| `producer-loss` | 1 | 98 | 10,537 | Session timeout + 2 s = 12 s: met |
| `producer-restart`, `producer-pause`, `producer-fence` | 1, 2, 2 | 10-93 | 157-10,240 | No loss or duplicate: met. Outputs wait for the producer or its removal |
| `power-loss` | 2 | 5,863-6,026 | 9,335-12,681 | Nothing lost: met. The page cache survives this fault; [real power loss](../docs/scaling.md#a-power-loss-of-all-machines) also lost nothing |

Two of the worker faults had `--workers 6 --outage 20`, and their replicas moved to another node in 8.4 and 8.5 s. If one ingest node
fails while another lags, acknowledgements wait until that one has caught up.

### Recovery of `pivara` at 2M events/s

    bin/sealflow bench --workload pivara --event-start 2026-01-01T12:00:00Z --warm-up 30 --duration 315 --recovery 1 \
      --fault power-loss,zone-kill,zone-pause,zone-kill,power-loss --outage 20,15,30,60,999

One verified run at commit `36f4750d`, with the default layout and under load throughout. No hour closes in it.
Other work ran on the machine at low priority. The targets ask for three runs of each fault, and these are fewer.

Each zone held the controller leader. The limits are 3 s for every output, and 60 s for three current replicas.

| Fault, one injection each | Latest sealed output, hold | Three current replicas, after the return |
|---|---|---|
| `zone-kill` for 15 s, with the sequencer | 0.6 s, 1.8 s | 39 s |
| `zone-kill` for 60 s | 1.4 s, 2.5 s | 33 s |
| `zone-pause` for 30 s | 1.9 s, 2.8 s | 24 s |

| Power loss for 20 s, from the restart | Result | Limit |
|---|---|---|
| Acknowledgements resume | 7.7 s | 10 s |
| Outputs stay under 3 s late | 55 s | 60 s |
| Three current replicas | 73 s | |
| CPU for each event until outputs are current, relative to the steady state | **1.34: missed** | 1.1 |
| The same in the last 18 s of the replay | 0.90 | 1.1 |

The CPU figures cover ingest nodes and workers, and count events by `sealflow_feed_sent_bytes_total`. The first includes the start of the JVMs, their compilers and
the restore. The workers limit the replay, at 1.5 to 1.8 times the input rate, so a longer outage or a busier layout takes proportionally longer.

Two more runs were stopped during their verification, so only their lag metrics are known. One was current about 56 s after the restart, and 3 to 4 s behind
for 12 s after a zone pause of 60 s. **The other missed both limits**: it was current only about 175 s after the restart, at a load average of 21 to 32, and then
up to 6 s behind after a zone pause of 15 s. Its cause is not established. The targets are therefore not met reliably.

## Other pipelines

[Four pipelines](../testkit/src/test/resources/shapes) have other shapes than the workloads. [`ShapeClusterBenchmark`](../testkit/src/test/java/io/sealflow/testkit/bench/ShapeClusterBenchmark.java)
runs one on twelve local nodes, and measures 40 s after 40 s of load. Commit `52a4cbcb` ran at the same time as release 0.1.0 on an otherwise idle machine, and both gave the
same checksum of all sinks. The target of 1.5 is **missed**.

| Pipeline | Events/s | Guided the tuning | Events per server CPU-second, relative to 0.1.0, in each run |
|---|---|---|---|
| `returns`: four joins | 240,000 | No | 1.33, 1.34, 1.32 |
| `requests`: string keys | 123,000 | No | 1.20, 1.19, 1.09 |
| `joins`: four joins and a `top` | 300,000 | Yes | 1.34 |
| `strings`: string keys | 123,000 | Yes | 1.39 |

## The cost of state on disk, microseconds and input frontiers

Three alternating runs each of the two short commands above, with the seeds 5201 and 5202, on an idle machine with 32 cores. All were verified and sustained.
No difference is larger than the noise. The changes were not timed one by one.

| | `main`, 25aab069 | `main`, 38f8a46b | `pivara`, 25aab069 | `pivara`, 38f8a46b |
|---|---|---|---|---|
| Server cores | 2.35, 1.98, 1.91 | 1.93, 1.82, 1.85 | 14.4, 12.4, 11.9 | 11.3, 12.5, 11.7 |
| Acknowledgement p99, ms | 30, 28, 28 | 29, 27, 27 | 36, 29, 29 | 30, 33, 32 |
| Seal to delivery p99, ms | 295, 237, 299 | 332, 310, 280 | 2,415, 1,080, 1,035 | 983, 1,179, 1,027 |
| Crossing to hold p99, ms | | | 2,640, 2,320, 2,296 | 2,122, 2,583, 2,325 |
| Peak memory, MiB | 3,506, 3,454, 3,454 | 3,472, 3,498, 3,478 | 17,573, 16,741, 16,446 | 16,604, 16,733, 16,625 |
