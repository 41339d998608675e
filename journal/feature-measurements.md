# Measurements of single features before release 0.4.0

The manual keeps one line for each feature. These are the full tables that it held before, with their conditions. Each describes the build of its time.

## Both workloads against release 0.3.0

An otherwise idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB of memory and one disk runs all nodes and clients.
These are three verified runs at 2M events/s, alternating with release 0.3.0. The two workloads ran at the same time:

    taskset -c 0-9   bin/sealflow bench --warm-up 20 --duration 15 &
    taskset -c 10-31 bin/sealflow bench --warm-up 20 --duration 15 --workload pivara --event-start 2026-01-01T23:59:30Z

| | `main` | In 0.3.0 | `pivara` | In 0.3.0 |
|---|---|---|---|---|
| Server cores | 2.08, 2.10, 1.92 | 2.27, 1.94, 1.73 | 11.6, 11.2, 10.6 | 16.8, 13.8, 12.9 |
| Peak server memory, GiB | 3.6-3.7 | 3.4-3.8 | 13.5-13.8 | 15.6-17.6 |
| Acknowledgement p99, ms | 24-25 | 32-39 | 24-26 | 70-1,335 |
| Seal to delivery p99, s | 0.20-0.28 | 0.22-0.26 | 1.26-1.46 | 1.42-2.35 |
| Crossing to hold p99, s | The hour's end | The same | 2.2-2.3 | 2.4-3.4 |

All were sustained, except the first of `pivara` in 0.3.0. The runs are short, so the JIT compiler is still busy, and in `pivara` an hour and a day close.
In one run, `--tls --producer-credentials` added 29% to the CPU of `main`. The [journal](cpu.md#after-group-commits-and-parallel-collections) names the build and the missed targets.

### Overload, storms and faults

Each is one verified run on a 32-core machine that other jobs also used. The [journal](overload.md) has the conditions and the worse runs.

| Load or fault | Result |
|---|---|
| 150% of capacity for a minute | Output stays at capacity, and then catches up |
| 5,000 producers open at once | 4 s; outputs are 1.6 s late |
| 1,000 short sessions a second | Outputs are 0.7 s late. The leader is up to 88% busy, so this is near its limit |
| `bench --workload pivara --duration 120 --faults --seed 119249658` | Outputs are at most 0.73 s late, and holds 1.8 s |
| Under `pivara`, a zone returns after 25 s to a machine without an idle core | Outputs are **45 s** late, and do not catch up under load |
| The same after 20 s on an idle machine; three runs | Outputs are at most 0.68 to 0.83 s late, and holds 1.8 s. Release 0.3.0 had 0.9 to 3.0 s |

### Other loads and faults

These were last measured for release 0.2.0, mostly in one run. The [journal](release-benchmarks.md) has the commands, every run and the profiles.

| Load or fault | Result |
|---|---|
| `main` against Kafka 4.4 with Flink 2.2, with fsync, three replicas and exactly-once output | 3.3 to 3.5 times the events per server CPU-second; the target of 5 is **missed**. The peer computes one copy of a simpler job, and its harness is not in this repository |
| Highest sustained rate | `main` 24M events/s, which later releases do **not** reach; `pivara` 5M; `sequence` 5M; `pivara` in one global order 600,000 |
| Half the events for one merchant | Acknowledgement p99 55 ms, output p99 213 ms |
| An ingest node or worker is killed or paused | Acknowledgements stall for at most 26 ms, and outputs for 360 ms |
| The sequencer or the controller leader is killed | Outputs stall for at most 740 ms |
| A producer is lost | Outputs wait for its session timeout |
| A zone fails under `pivara` | Holds are at most 2.8 s late. Three replicas are current 24 to 39 s after its return |
| All nodes lose power for 20 s under `pivara` | Acknowledgements resume 8 s after the restart. Outputs are current after 55 s, but in one of three runs after **175 s** |

## Interfaces and built-ins

bin/bench-interfaces [SEED] [run] [cluster] [components] [commands] [language]

The script generates new data and prints every row below. Command times include the start of the JVM and, for `run` and
`demo`, the start and stop of the cluster. `run` uses `examples/merchant-risk` and one file. The other interfaces use a
new ten-node cluster with `examples/sequence`, one producer and one thread, and must deliver one record for each event.

One run of `36f4750d`, while other jobs used about ten cores. The [journal](one-machine-runs.md#interfaces-after-the-redesign) compares
an earlier commit with release 0.1.0 on an idle machine, where most rows are a fifth faster.

| Interface | Input | Result | Target |
|---|---|---|---|
| `run` | 1,000 CSV rows | 4.3 s | |
| `run` | 20M CSV rows, 1.5 GB | 11.0 s, 1.8M/s; 3.0M/s without the time of the row above | 3M/s: **missed** with the cluster's start and stop |
| `run` | 10M JSON lines | 8.9 s, 1.1M/s | |
| `produce` | 1,000; 20M CSV rows | 1.6 s; 5.8 s, 3.4M/s | |
| `consume` | 1,000; 20M records of three fields | 1.7 s; 5.8 s, 3.5M/s | |
| `consume --with-cursors` | 10M records | 6.7 s, 1.5M/s | |
| `send`, awaiting each | 500 events | 451/s, one group commit for each | |
| `send`, not awaited | 5M events | 4.1M/s | |
| `sendBatch` | 16M events | 8.7M/s | |
| `poll` | 42M records | 168M/s | |
| Gateway `POST` | 1; 1,000; 80,000 events | 11 ms; 13 ms; 201 ms a request | |
| Gateway `GET` | 100,000 records | 105 ms a request | |
| `analyze` | `examples/pivara` | 1.06 s | 1 s: **missed** in this run |
| `demo` on two cores | | 17.0 s | 30 s: met |

The part `components` runs each kind of component alone on the events of `main`, through
one replica on one thread. It counts CPU
time from the encoded source to the encoded sink. The groups are merchant-hours, and `join` keeps every event.
The figures are medians of three runs of `64bc27f5` on an idle machine.

| Component | `filter` | `map` | `union` | `lookup` | `distinct` | `join` | `join`, `anti` | `aggregate` | `threshold` | `top` | `deduplicate` | `sequence` | Custom |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| ns per event | 144 | 76 | 95 | 67 | 71 | 235 | 156 | 80 | 102 | 182 | 125 | 59 | 153 |

The part `language` runs one component over 1,000 rows, which takes 2.7 to 3.9 s for each, and over 5 million rows of 180 days. One run on 32 cores with a load of 30:

| Component | Seconds | CPU-seconds of all processes |
|---|---|---|
| Tumbling count and sum | 5.5 | 66 |
| Rolling, 1 minute; 90 days | 8.2; 9.8 | 83; 94 |
| Sessions; `every: 1s`, each with about one result for each row | 13.1; 24.4 | 123; 155 |
| `deduplicate` with `ttl` | 10.2 | 105 |
| Four statistics, tumbling; rolling | 9.3; 16.5 | 81; 120 |
| Four scalar functions | 8.9 | 91 |

`path` and `assigned: ingest` showed no cost: 2 million JSON lines took 4.2 and 4.1 s, against 4.4 s without them, and 1,000 lines about 3 s.

In the engine alone, a rolling count and sum take 3.5 to 5.2 times the CPU of tumbling ones, which **misses** the target of 3 ([journal](rolling-windows.md)).

## Sliding aggregates and interval joins

`bin/sealflow bench --workload velocity --duration 90 --setting memory=2GiB` runs both rules on 2M events/s of 20 million cards, with a
window closing every second. One run, on 32 cores that other work had saturated, was verified and sustained with 15 workers, on 9.7 server cores and with an
output p99 of 1.6 s. A shard's checkpoints stayed at 20-21 MB for the aggregate and 6-7 MB for the join. With 9 workers, the output p99 was 7.3 s.

CPU time per event of a count and a sum, in three alternating runs of one replica on one thread on that machine:

| Groups | 10 minutes every minute | Tumbling, 10 minutes |
|---|---|---|
| 300,000 merchants, skewed | 91-109 ns | 40-51 ns |
| 20 million cards | 572-662 ns | 206-315 ns |

Most of the difference is in closing ten times as many windows.

## Kafka

An export is one process. An import parses its partitions in parallel, and saves at most 8,192 records of each at a time, so fewer partitions give a lower rate.
`KafkaBenchmark` in `system-tests` moves 12 million card events of ten fields through 12 partitions, with the broker and the cluster on one idle machine of 32 AMD EPYC cores:

| One process | Million events/s after the first quarter | With start-up | Runs |
|---|---|---|---|
| Import of JSON, `--max-lateness` | 0.95 to 1.07 | 0.69 to 0.75 | 3 |
| Import of JSON, `--no-seal` | 1.02 to 1.33 | 0.74 to 0.88 | 3 |
| Import of Avro; Protobuf, `--no-seal` | 1.20; 1.11 | 0.85; 0.76 | 1 |
| Export of JSON, `--key` | 0.76 to 0.90 | 0.60 to 0.69 | 3 |
| Export of Avro; Protobuf, `--key` | 1.37; 1.12 | 0.95; 0.80 | 1 |

## Lookups

`sealflow bench --lookups RATE` measures lookups beside 2M events/s, with three `lookup` nodes. Each figure is one verified run of 15 s on 32 cores; the [journal](lookups.md#measurements) has others.

| Load | Target | Result |
|---|---|---|
| Java, 100,000 single keys a second, beside `pivara` | p99 of 5 ms, two more server cores | **5.2 ms**, and 1.0 cores |
| HTTP, 30,000 a second, beside `main` | p99 of 10 ms | 7.0 ms; the gateway takes 3.4 cores |
| Batches of 100, beside `main` | 2M keys a second | 2.0M, at a p99 of 40 ms |
| 100,000 a second while a replica is paused, killed and slowed | No failure, p99.9 of 25 ms | No failure, and 11 ms |

## Backtests

On an idle 32-core AMD EPYC machine, the command took 6.8 to 9.4 s for 200 million events of the workload `main` from a cached directory, or 21 to 29M events/s.
One run of `pivara` took 9.2 s for 24 million. `--shards` defaults to the cores, up to 16.

State that exceeds the heap spills to the temporary directory. `SEALFLOW_JAVA_OPTIONS='-Xmx16g -Djava.io.tmpdir=/data'` changes both.

## The archive

These are from 32-core AMD EPYC machines, with the archive on the nodes' own disk: `sealflow bench --setting archive=file:///PATH`. S3 has not been measured.

| Figure | Target | Result |
|---|---|---|
| Server CPU at 2M events/s | At most 10% more | `pivara`: 10.3 to 11.0 cores, against 10.4 to 12.1 without. `main`: 2 to 7% more |
| Age of the latest point | 10 s | At most 4.6 s with `main`. Up to 21 s on a saturated machine |
| From `--restore` to an acknowledgement | 30 s for 10 GB of state | **Missed**: 42 s for 1.8 GB of state and 3 GB of unprocessed events. 11 s for 0.4 GB |

Acknowledgements wait until the ingest nodes have downloaded all retained events, but not for the workers. On a busy disk, the archive's writes can delay acknowledgements, so give it another.

## A replacement

```sh
bin/sealflow bench --workload pivara --replace --warm-up 25 --duration 72 --workers 9
```

The benchmark offers 2M events/s, adds a threshold and a component, and then reshards twice. The figures are for the first switch, from two runs at commit `b5907eba`
on an idle 32-core AMD EPYC virtual machine. Every output was verified.

| Figure | Runs | Target |
|---|---|---|
| Longest acknowledgement stall | 34 and 34 ms | 50 ms |
| Latest sealed window | 4.1 and 6.4 s | 2 s: **missed** |
| Latest hold, from its event; about 1.1 s without a switch | 5.1 and 7.6 s | |

The pause takes about 2 s, and the workers have [little time to spare](replacement.md#handing-tables-over-in-memory) for its backlog. At two thirds of the load for each worker, windows were 1.4 to 2.4 s late.

## State on disk

bin/sealflow bench --workload history --cards 100000000 --workers 15 --setting memory=256MiB --warm-up 110 --duration 100 --fault worker-kill,worker-wipe --outage 1,1 --recovery 15

These are single verified runs at 2M events/s on 32 AMD EPYC cores, which all but the run with 300 MiB shared with other jobs. A replica's cards would take 5.5 GiB of heap, and take 3.8 GiB on disk. The [journal](state-targets.md) has each run and its profile.

| Heaps of one replica | Result |
|---|---|
| 5 × 3 GiB, which hold everything | 6.5 server cores; output p99 0.16 s |
| 5 × 256 MiB, by that command | 8.2 server cores and an output p99 of 0.27 s. A killed worker votes again within 15 s. An empty one copies about 200 MB/s, and no output is 0.5 s late |
| 3 × 300 MiB | 7.8 cores; p99 0.92 s |
| 4 × 140 MiB | **Not sustained**: the active cards do not fit the cache |

A billion cards run on nine machines.

## Controllers

Process figures are from a 32-core AMD EPYC virtual machine that other jobs kept at a load average of
40 to 70. Testing has the command that runs a test.

| Figure | Result | Test |
|---|---|---|
| CPU of three controllers at 10 steps/s | 0.20 cores in the first 20 s, then 0.12 to 0.13 | `system-tests`: `ControllerCpuBenchmark` |
| From killing the leader until a client sees the next step, 10 kills | median 0.8 s, 0.5 to 1.5 s | `system-tests`: `ControllerRestartTest -Dsealflow.rounds=10` |
| 120 producers seal 300,000 merchants in random order, 1,000 at a time | 1.37 bytes per pair in marks, 1.46 in each ingest replica's reports | `controller`: `KeyRangeSealTest -Dsealflow.merchantCount=300000 -Dsealflow.producerCount=120` |

In a simulation of 1,000 nodes and 1,200 logs with a mark every 100 ms (`controller`:
`RelayTreeTest -Dsealflow.nodeCount=1000 -DargLine=-Xmx16g`). Messages are those sent and received,
without Ratis's own. The lag is from a mark to its step on the last node.

| Phase | Busiest controller, messages/s | Busiest relay, messages/s | Longest lag |
|---|---|---|---|
| Steady | 568 | 585 | 0.20 s |
| Ten top relays of one zone lost | 439 | 992 | 1.08 s |
| Then the leader | 376 | 855 | 0.67 s |
| Then the whole zone | 384 | 657 | 0.22 s |
| Afterwards, without that zone | 869 | 586 | 0.20 s |

## Resources on separate machines

For all three replicas:

| Resource | `main` on nine four-core machines | `pivara` on the same | `pivara` on 60 one-core machines |
|---|---|---|---|
| Cores of ingest nodes | 1.6 | 2.7 | 4.3 |
| Cores of workers | 1.3 | 4.4 | 5.8 |
| Busy cores of the machines, with the kernel and the network | 5.5 | 12.5 | 20 |
| Journal writes | | 36 MB/s | 36 MB/s |

In this run `main` closes a window every second, and a controller restarts every 10 s. Prefer machines with four or more cores: every further node adds connections, polls and a JIT compiler. Run one ingest node on each, and fill the rest with workers.

## Headroom on separate machines

A commit needs two zones, so every zone must be able to carry the whole load, and to catch up while it does.

| Busy share of the machines | Behavior |
|---|---|
| 70%, measured | Keeps up. A zone that was cut off for 60 s is current 40 s after its return, and outputs are up to 4 s late meanwhile. A zone of slower machines can stay behind for minutes. After a power loss of all machines, outputs fall further behind for at least 100 s |
| 35%, estimated | For a recovery from a power loss within about 90 s |

Once its code is compiled, a cluster that is busy for the share *u* works off a backlog of *B* seconds in about *B* × *u* / (1 − *u*). After a power loss, *B* is the outage, 15 s for the start, the age of the
checkpoints (up to 30 s), and the time for which cold code makes no gain (over 60 s at 70%). For *B* = 100 s, that is four minutes at 70% and one at 35%. The second figure has not been measured.

## Memory and disk on separate machines

| Node | Resident memory without a fault | The most under faults | Disk |
|---|---|---|---|
| Controller | 0.2 GiB | 0.25 GiB | A few MiB |
| Ingest | 0.55 GiB | 0.7 GiB | The journal's writes for two minutes, plus all output that no consumer has read |
| Worker, with 67 MiB in its checkpoints | 1.1 GiB | Its whole heap | Three times its checkpoints, plus the rows that spill |

A machine with one ingest node and two workers used up to 0.9 GiB of disk without a fault, and 2.7 GiB under faults. Keep 1 GiB free beyond that.

## Seeds of the simulations

| Simulation | Seeds that passed | Commit |
|---|---|---|
| `sealflow simulate` | 1 to 100,000, with 2.3 million faults in about 310 simulated hours; 8 minutes on 200 cores | `8b77af4` |
| `sealflow simulate --replace` | 1 to 700 | `96cb184a` |
| `PlannedExecutionTest.replicasAgreeAndMatchOracle` | 1 to 100,000; 18 minutes on 14 threads | `838343da` |

At commit `6b985046`, the first 25 mutations were detected within 521 seeds.
