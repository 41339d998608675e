# Halving the CPU of the 60-component example

The target was half of release 25aab069's CPU and 10 GiB for `pivara`, five times the peer's events per CPU-second for `main`, and restricted writers with TLS within 15% of the
default. **All were missed.**

## Result

Three alternating, verified runs of each commit on an idle virtual machine with 32 vCPUs. A `pivara` cluster had 22 of them, and a `main` cluster ran beside it on the others, which
raises both figures:

    bin/sealflow bench --workload pivara --warm-up 48 --duration 30 --event-start 2026-01-01T12:00:40Z
    bin/sealflow bench --warm-up 20 --duration 18 [--tls --producer-credentials]

| At 2M events/s | 25aab069 | With the changes below |
|---|---|---|
| `pivara`, server cores | 9.24, 9.50, 9.84 | 8.75, 8.32, 8.43 |
| Of which workers; ingest | 6.5-6.9; 2.6-2.8 | 5.7-6.1; 2.4-2.5 |
| `pivara`, peak memory in GiB | 16.5-16.6 | 13.8 |
| `pivara`, hold p99 in s | 1.57-1.61 | 1.48-1.51 |
| `main`, server cores | 1.83, 1.89, 1.96 | 1.72, 1.65, 1.93 |
| `main` with `--tls` | 1.81, 1.80, 1.89 | |
| `main` with `--tls --producer-credentials` | | 2.29, 2.17, 2.24 |

The later commit also has all other work since that release, such as the state store.

Single verified runs followed on another such machine, each cluster by itself. The two fast ones also waited 34 and 53 s for the host's CPUs.

| Run | Result |
|---|---|
| `pivara` as above, 25 s measured | 9.34 cores. That machine was not compared with 25aab069; the development machine had given 7.35, against 8.31 before these changes |
| With one shard for 17 low-rate stages | 8.12 cores |
| With `--shards 1` | 8.28 cores, and a hold p99 of 2.5 s |
| `main --warm-up 60 --duration 20` | 1.23 cores, or 1.63M events per CPU-second: 4.6 times the peer's 354,000, which was measured earlier and after a warm-up of 20 s |
| `main` at 20M and 30M events/s | Not sustained: 10.6M and 14.1M were acknowledged, on 13 to 14 server cores. Not profiled |

## Each change

The development machine ran at load averages of 15 to 160, so these are shares of single profiles, or pairs of single-threaded runs. ENGINE is `EngineBenchmark pivara` with a third of the load,
in ns for each event and replica; 100 ns are 0.6 cores.

| Change | By itself |
|---|---|
| A zone's workers in one JVM | The workers' compilers fell from 0.46 to 0.16 cores, 50 to 70 s after the start |
| [Fusing the two card components](fused-components.md) | The workers' event loops fell from 5.0 to 4.1 cores, together with the next two. Probes of custom tables: 0.63 to 0.44 in a pair of clusters |
| Spans of up to 32,768 rows for origins with many feeds, **withdrawn** | Workers' message handling fell from 0.29 to 0.17 cores, and evaluation on ingest nodes did not change. But workers that restart at nine offsets no longer caught up in time (`CatchUpTest`); the cause was not isolated. All figures here include it |
| Sorting microseconds that are whole milliseconds as such | With fusion, sorting fell from 0.31 to 0.18 cores. Such times had seemed too distinct to be packed with the next key |
| Merging digests without a point for each event | 0.13 to about 0.06 cores. What remains are cache misses on each log's state |
| Ranges and comparisons in forms that C2 vectorizes with AVX-512 | ENGINE: the feeds 97 to 84 ns. For each value, a range takes 0.08 ns instead of 0.39, and a comparison 0.20 instead of 0.46. With AVX2 they take 0.98 and 0.71, so a node selects the form |
| Hashing a restricted writer's entries in a reused buffer | Not measured; the copy was 2% of the ingest profile |

## Tried without gain, or not built

| Idea | Result |
|---|---|
| The JVM's default inlining limits | ENGINE: 630 against 575 ns |
| One feed for the two merchant aggregates (`combine=false`) | ENGINE: they save 10 ns, and `currency_minutes` loses as much. Combining per component within a shared feed was not built |
| A generated loop for each custom component | Not built. The interface call is 4 ns of ENGINE; a prototype with forced inlining gained 22 ns there, and nothing on nodes |
| The Vector API | Not built. It is an incubator module, which every JVM would have to load with a warning. The two loops above needed none |
| Single shards for low-rate stages by default | Not built. No rule tells `validation_result = 'valid'` from `channel = 'atm'` before there is data, and a wrong guess caps throughput. Set by hand, it saved 13% in one pair of runs |
| Each log evaluated in one zone only | Not built. It would send all rows across zones |

## What separates it from the target

Cores in one profile of `pivara` by itself, which sampled 6.3 of the 7.3 cores that the operating system counted. The floor is a hand-written loop for the same job, without I/O.

| Part | Now | Floor |
|---|---|---|
| Hash probes | 0.85 | 0.30 |
| Custom callbacks, thresholds and aggregates | 1.2 | 0.20 |
| Lanes and sorting | 0.5 | 0.22 |
| Checkpoints | 0.3 | |
| Workers' messages, timers and decoding | 0.9 | 0.05 |
| Evaluating and encoding feeds, on three replicas | 1.05 | 0.25 |
| Appends, syncs and sockets of ingest nodes | 0.65 | |
| Compilers, collectors and controllers | 0.45 | |

ENGINE alone takes about 575 ns, or 3.5 cores, and its profile is flat: after the cache misses of probes, no method has 5%. So 4.7 cores would leave 1.2 for everything else, of which
appends, checkpoints and controllers take that much. Halving needs a stage compiled into one loop, without columns between its operators, and not further kernels.

For restricted writers, ingest nodes take 0.45 cores more. Hashing and comparing are about a fifth of their profile, and each round of appends needs a second sync and two more rounds of
messages. Letting the confirmation wait for the next group commit is untried; it would delay those entries' readers by a batch interval.

## Against the release

Three alternating runs of `25aab069` and `2c860c23` with the two commands of the manual, all verified and sustained. The host delayed the release's runs more: its vCPUs waited 39, 2 and 12 s, against 5, 1 and 1 s.

| | `25aab069` | `2c860c23` |
|---|---|---|
| `main`, server cores | 2.35, 2.26, 2.16 | **2.66, 2.57, 2.32** |
| `main`, acknowledgement p99, ms | 31, 41, 31 | 22, 20, 21 |
| `pivara`, server cores | 15.8, 14.3, 14.4 | 11.6, 11.9, 9.3 |
| `pivara`, peak GiB | 17.4, 16.3, 16.5 | 13.6, 13.7, 13.3 |
| `pivara`, acknowledgement p99, ms | 46, 42, 36 | 25, 25, 22 |
| `pivara`, seal to delivery p99, s | 1.30, 1.42, 1.37 | **1.58, 1.71**, 0.92 |

`main` is worse in every pair. The suspect is the [client's earlier flush](client-loops.md), which gave the faster acknowledgements and cost 11% in one run; that is not isolated.

## After group commits and parallel collections

Three alternating runs, all verified, with `--warm-up 20 --duration 15`. `main` had 10 vCPUs, and `pivara` ran beside it on 22, through the close of a day. The host delayed the release's runs by
6, 25 and 1 CPU-seconds. The later build is `2475e2d0` with two small changes that were not kept: one for restricted writers, and the [pass at a commit](prompt-steps.md#second-round). Neither applies to these workloads.

| | Release 0.3.0 | Later |
|---|---|---|
| `main`, server cores | 2.27, 1.94, 1.73 | 2.08, **2.10, 1.92** |
| Of which ingest nodes | 1.24, 0.99, 0.87 | 1.01, 1.02, 0.94 |
| Workers | 0.93, 0.87, 0.78 | **0.98, 1.00, 0.89** |
| `main`, acknowledgement p99, ms | 39, 36, 32 | 25, 25, 24 |
| `pivara`, server cores | 16.8 (not sustained), 13.8, 12.9 | 11.6, 11.2, 10.6 |
| Of which the workers' compilers | 2.8, 2.4, 2.5 | 0.8, 0.8, 0.8 |
| Workers' event loops | 8.0, 7.2, 6.7 | 6.8, 6.6, 6.3 |
| `pivara`, peak GiB | 17.6, 16.4, 15.6 | 13.6, 13.8, 13.5 |
| `pivara`, acknowledgement p99, ms | 1,335, 77, 70 | 26, 25, 24 |
| `pivara`, seal to delivery p99, s | 2.35, 1.46, 1.42 | 1.46, 1.39, 1.26 |

**`main` is still worse in two of three pairs**, and 2.7 to 2.9 times the peer's recorded 354,000 events per CPU-second. The suspect explained only the [ingest nodes' part](group-commit.md).
The workers take 0.1 cores more. In profiles side by side, the largest difference is `SlotStore.preserveSlots` (0.04 cores), which records each access for the state store.
Five times the peer would be 1.13 cores. The compilers take 0.4 cores in this interval, and the rest has no method above 8%.

Most of `pivara`'s gain in such a short run is compilation that a zone's workers now share. Its loops gained 7 to 15%, so [the roofline](#what-separates-it-from-the-target) stands.
Of its memory, the workers' heaps held 3 to 5 GiB in each zone in a run of `realtime`. How much of that is garbage in the old generation was not measured.

| Change | By itself |
|---|---|
| A reader keeps a source log's replicas until its placement or segment changes | The lookups were 0.18 to 0.25 cores of the workers' profile on a busy machine, and 0.1 in an idle cluster. Afterwards they were 0.01, with a third of the workers |
| A probe is answered from the journal's index | It had read and decoded an entry of each log: 0.6 cores of the ingest nodes' profile while readers lagged, and 0.03 otherwise. Not measured afterwards |
| Background evaluation counts rows by entry only in a backlog, **reverted** | The counting was about 0.08 cores in a profile. But a stream that starts to lag then needs slices of spans without counts, and they are evaluated again (`CatchUpTest`). The figures above include the change |

## Profiles on a machine whose memory has been written

A new virtual machine maps each page of its memory on the first write, at about 0.2 GB/s. The runs from here on follow a program that writes 96 GiB and exits, which treats both releases and the peer alike.

`main` at 2M events/s, in cores for one replica. The host withheld CPU time, and the cluster took 2.4 cores.

| Ingest node | | Worker | |
|---|---|---|---|
| Sockets and wake-ups | 0.14 | Probes of the state table | 0.08 |
| Writing and syncing the journal | 0.11 | Sums and the threshold's bounds | 0.05 |
| Feed | 0.11 | Recording accesses for checkpoints | 0.03 |
| Decoding and validating entries | 0.07 | Sockets, decoding, steps and the rest | 0.15 |
| Digests for retries | 0.04 | Compilers | 0.05 |
| Compilers and collector | 0.03 | | |

Half of an ingest node's time goes to sockets and the journal, mostly for messages and syncs whose number depends on the batch interval and not on the rate. At 20M events/s the same code does 1.6M events per CPU-second.

| Idea | Result |
|---|---|
| `CacheFlags.recordAccess` stores only flags that change | 3.5 ns for each row instead of 4.4 in a microbenchmark, or 0.005 cores. Dropped |
| No group commit on ingest nodes | 3,960 wake-ups a second instead of 3,390, and 2.43 cores against 2.40 beside it |

## Against the release and the peer

Three rounds of `25aab069` and `d5cd06f4`, all verified. Within a round, three `main` clusters ran side by side on 10 vCPUs each, with rotating cores. Then the peer ran beside two idle clusters, and then `realtime` alone.
The host withheld 764 CPU-seconds in the first round, and 7 and 5 in the others.

    bin/sealflow bench --warm-up 20 --duration 30 [--tls --producer-credentials]
    bin/sealflow bench --workload pivara --rate 10 --workers 9 --warm-up 40 --duration 20
    bin/sealflow bench --workload realtime --warm-up 25 --duration 30 --event-start 2026-01-01T12:59:25Z

| | Release 0.3.0 | `d5cd06f4` | Target |
|---|---|---|---|
| `main`, server cores | 2.17, 1.42, 1.44 | **2.43, 1.61, 1.58** | |
| The peer with fsync, events per CPU-second | | Not sustained, 497,000, 485,000 | |
| `main` over the peer, rounds 2 and 3 | 2.8, 2.9 | **2.5, 2.6** | 5 |
| `main`, acknowledgement p99 in ms | 213, 27, 29 | 136, 21.5, 21.7 | 15 |
| With TLS and producer credentials, server cores | | 2.93, 2.01, 1.97: +21, +25, +25% | +15% |
| Idle cluster, cores | 2.64, 2.01, 2.08 | 1.94, 1.39, 1.39 | 0.2 |
| `realtime`, hold p99 in ms | | 165, 148, 150.3 | 150 |
| Its p99.9, which is the slowest hold | | 171, 196, 302 | 250 |
| Its server cores; all were sustained | | 15.2, 14.6, 14.9 | |

| Target | What separates it, in rounds 2 and 3 |
|---|---|
| Five times the peer: 0.82 cores | The event loops alone take 1.1 cores, and compilers 0.3. The [floor](main-job-speed.md#from-21-to-115-cores) of three replicas is 0.5, so the target allows 0.3 for everything else. Against the release, workers' loops take 0.07 more and ingest loops 0.04 |
| TLS and credentials | The ingest loops take 0.36 cores more. In a profile of one node, hashing was 0.04, comparing and encoding hashes 0.05, and sockets with encryption 0.05. The target needs two of these three gone |
| Idle | Compilers take 0.3 cores, and threads wake 7,400 times a second. In a zone's workers, a quarter of the time is checkpoints, and a quarter sockets and messages |
| Acknowledgement p99 of 6 ms with `--batch-interval 2ms` | One run: 3.8 ms (p50) and 10.2 ms (p99), on 2.5 cores |
| 30M events/s | One run of `125aedde` sustained 20M on 12.5 server cores, with 12 s measured; the clients took 5.6. One run at 30M acknowledged 17.6M, with 15.4 and 5.0 cores. The workers' collections rose from 0.7 to 1.3 cores, and the ingest nodes' from 0.1 to 0.6. Cores were idle, and the disk is the [suspect](../docs/benchmarks.md#results-on-one-machine); that run was not profiled |

`pivara` was not run again, and the release was not run at 20M or 30M events/s.
