# Fused logic, and what the engine's redesign gained

## Problem

Pivara took 7.6 to 8.1 cores at 2M events/s, and the goal was half. Buffering, probing and component logic each cost five to seven times
what a hand-written program needs.

## Fusing accumulators

| Option | Result |
|---|---|
| One loop for each accumulator, as before | 9.2% of the engine's time |
| Bytecode generation | Not built. Overflow and null handling would exist twice, once in bytecode |
| **One loop in Java, loaded again as a hidden class for each combination** | Chosen; 7.0% of the engine's time. The accumulators are records in static final fields, so the compiler inlines them with constant offsets |
| The same for the callbacks of custom components | Not built. It would save the interface call, 1% of their time; the JVM does not inline a callback of ordinary size under the nodes' limits |

The gain is about 20 ns per event, against an estimate of 170. Most of what the profile had charged to the accumulators was the first touch of each slot.

## Result on real processes

An idle 32-core machine, alternating runs with the seeds 901 to 903, all verified. `bench --workload pivara --event-start 2026-01-01T23:58:55Z
--warm-up 40 --duration 50`, which includes the close of an hour and a day, and `bench --warm-up 20 --duration 20`. The new build is `78db101a`, which also has
offset ranges and a shard count for each stage. The full six minutes, the highest rate and the peer were not run.

| | 0.1.0 | New |
|---|---|---|
| `pivara`, server cores | 7.92, 8.45, 7.64 | 7.72, 7.63, 7.98 |
| Peak memory, MiB | 24,987, 25,730, 25,722 | 17,069, 16,471, 16,562 |
| Acknowledgement p99, ms | 25, 26, 27 | 235, 26, 30 |
| Crossing to hold p99, ms | 1,599, 1,630, 1,620 | 30,835, 1,563, 1,599 |
| Seal to delivery p99, ms | 1,527, 1,508, 1,303 | 29,835, 2,595, 2,396 |
| `main`, server cores | 1.09, 1.31, 1.13 | 1.53, 1.21, 1.21 |
| Peak memory, MiB | 3,969, 4,084, 4,028 | 3,444, 3,537, 3,395 |
| Time for which the machine's CPUs waited for the host, s | 8, 117, 0 | 792, 35, 3 |

The first new run was not sustained; the host withheld 792 s of CPU from it. **The CPU goal is missed, with no gain beyond the noise.** Memory fell by 35%,
of which 3.4 GiB are the smaller young generation and prefaulted headroom of nine workers. `main` was 6% dearer in the one pair without host waits.

**Output at the close is a second later.** The close inside `hourly_totals` costs the same (72 against 66 ns per event, with a close in five seconds). Six stages
that receive its 300,000 rows now have one shard instead of three, which is the likely cause. The planner therefore no longer lowers the estimate after an aggregate.
That restores the shard counts of 0.1.0 for those stages; its effect has not been measured on an idle machine. Short runs with and without the estimate, at a load
average of 130 to 170, did not confirm the cause: p99 was 2.6 and 2.0 s with it, and 3.4 and 1.6 s without.

## What limits it

Shares of the CPU time of two workers and one ingest node, before slots were shared, on a loaded machine:

| Workers, 72% of the cores | | Ingest nodes, 26% | |
|---|---|---|---|
| Probes of nine tables, mostly cache misses | 22% | Encoding the feeds | 21% |
| Component logic, filters and gathers | 25% | Lookups, maps and filters | 16% |
| Lanes, sort and routing | 17% | Decoding entries | 7% |
| Checkpoints | 7% | Other work of the feed server | 21% |
| System calls | 8% | System calls, part of them within the above | 18% |
| Compiler | 5% | | |

The engine is 46% of the total, so halving the total would need an engine that costs nothing. The hand-written floor took 245 ns per event at the same load,
against about 900 for feeds and engines. No single method has over 9%. The card probe alone costs the floor 44 ns.

The [tables](operator-state.md#dense-pages-behind-an-index) and the [packed rows](lanes.md#packed-rows) have their own figures.

## One engine path

A threshold either speculates or is sorted in lanes. Each path was forced on the other's workload, in `EngineBenchmark`, side by side; ns per event:

| Workload | As planned | With only the other path |
|---|---|---|
| `main`, speculation | 118 | 178 |
| `pivara`, three thresholds that share one sort | 1,072 | 1,357 |

Speculation costs a threshold about 95 ns in Pivara, because it probes on arrival, in a cold table. The shared sort costs 124 for all three. In `main` the one probe also
serves the totals. So both paths stay, and the planner's rule, to speculate unless the sort is shared, picks the faster one in both cases. They share the tables, probes and fused loops.

Shared slots for the merchant components were not built. Only two pairs have the same key and window, and a dense lookup in a lane costs 5 to 7 ns for each table,
so at most 14 ns of about 650 could be saved.

## Collectors and processes

`bench --workload pivara --event-start 2026-01-01T23:58:58Z --warm-up 35 --duration 35` on an idle machine, one verified run each, before the changes to the scheduler.

| Variant | Server cores | Of which workers | Peak memory, MiB | A worker's pauses: total; longest, ms | Seal to delivery p99, ms |
|---|---|---|---|---|---|
| Serial collector, 9 workers | 8.44 | 6.24 | 15,731 | 685; 77 | 1,345 |
| G1 | 8.40 | 6.17 | 17,614 | 558; 38 | 1,268 |
| Serial collector, 6 workers | 7.48 | 5.34 | 13,633 | 833; 57 | 1,986 |

Pauses are under 1% of a worker's time, which bounds what another collector or off-heap state can save, and G1 needs 12% more memory. Each worker process costs 0.3 cores and
700 MiB by itself in this interval, but six workers are 90% busy and close the hour later. Transparent huge pages were in use, and the JVM's default inlining limits gave 930 against 940 ns.

Chunks of three times the size would save a worker about 55 ns per event: a chunk of a feed with few rows costs 25 to 100 µs, in cold code.

## Higher rates

One verified run each on an idle machine, with a close of an hour and a day, and 25 to 35 s measured.

| Commit | Events/s | Ingest nodes, workers | Server cores | Peak memory, MiB | p99 in ms: acknowledgement, hold, seal to delivery |
|---|---|---|---|---|---|
| Before the scheduler changes and the larger lanes | 4M | 6, 15 | 17.5 | 28,327 | 42, 2,327, 2,116 |
| `52a4cbcb` | 4M | 6, 15 | 16.6 | 23,261 | 48, 1,837, 1,290 |
| `52a4cbcb` | 5M | 6, 18 | 21.0 | 27,117 | 129, 2,075, 1,548 |
| Before the larger lanes | 6M | 9, 21 | 28.3 | 38,099 | 4,657, 35,684, 33,620 |
| `64bc27f5` | 6M | 9, 18 | 29.0 | 38,808 | 5,722, 11,657, 7,963 |

At 6M the servers and the load generator take over 29 of the 32 hardware threads.

The lanes, probes and selections gained about a tenth in `EngineBenchmark`. On real processes that is within the spread of single runs: workers took 5.7 to 6.5 cores in runs of 35 to 98 s.

## The six-minute runs

Alternating on an idle machine, c5113af and then `36f4750d` for each seed; all verified. The host withheld 529 s from the first run, and at most 7 s from the others.

| Seed | Workers' cores | Ingest nodes' cores | Peak memory, MiB | Peak disk, MiB |
|---|---|---|---|---|
| 1601 | 6.36; 5.16 | 2.33; 1.90 | 36,036; 19,471 | 9,733; 5,593 |
| 1602 | 5.36; 4.93 | 1.84; 1.80 | 29,752; 19,425 | 6,934; 5,245 |
| 1603 | 5.45; 5.16 | 1.90; 1.89 | 29,685; 19,575 | 6,732; 5,439 |

The [latency targets are met](../docs/benchmarks.md), and those for CPU and memory are missed. Untried, with estimates as shares of a worker: one pre-aggregation
of each lane for all its thresholds, so that only groups near a threshold are sorted (5%); passing the slots of one custom component to the next that shares them (2%); a young generation
of 128 MiB (1.1 GiB in total, at more collections for string keys).
