# Backtests over the archive

## Problem

A backtest over all archived events must give the cluster's own sealed output, at 10M events/s or more for `main`. `run` over files starts a local cluster:
it saves each event three times with fsync and computes it three times, although the archive is already durable and a failed run can simply be repeated.

## Options

| Option | Result |
|---|---|
| Send the archived batches through `run`'s cluster | Not built. A cluster of release 0.3.0 fell to 7 to 15M events/s under overload on one machine, and the archived times of an `assigned` field would need a bypass in the writer |
| `LocalPipeline`, the single-threaded runner of the tests | Not measured. The runs below take about 0.5 µs of CPU for each event, which would be 2M events/s on one thread |
| **`ParallelPipeline`**: the cluster's evaluators and engines in one process, without logs or replicas | 21 to 29M events/s for the whole command |

`ParallelPipeline` works in rounds. Shards apply their input in parallel, and one thread passes their output on in a fixed order, which replaces the sequencer.
Reading, decoding and the stateless components run ahead on other threads. `ParallelPipelineTest` compares 200 random pipelines with the oracle, with memory limits from 256 bytes.

## Measurements

An idle 32-core AMD EPYC machine, and an archive directory in the page cache: 200M events of `main` (300,000 merchants, ten hours, 120 logs, entries of 10 ms, 2.4 GB), which give 3,056,080 records.
A program wrote that archive in the cluster's format. The sorted output was equal for 8 and 16 shards and for both collectors; these runs were not compared with the oracle.

| Variant | Replay, s | Whole command, s | CPU, s |
|---|---|---|---|
| **16 shards, G1** | 7.5, 4.9, 5.2 | 9.4, 6.8, 7.2 | 138, 99, 102 |
| 16 shards, Parallel GC with 6% of the memory as initial heap | 5.4, 5.0, 5.2 | 8.3, 7.7, 7.9 | 110, 101, 103 |
| 8 shards, G1 (one run) | 5.6 | 7.6 | 81 |
| 32 shards, G1 (one run) | 6.6 | 8.8 | 152 |
| `pivara`, 24M events, 16 shards, G1 (one run) | 5.5 | 9.2 | 137 |

On a loaded machine G1 had paused for 2.3 of 16 s, so we expected the parallel collector to win. It gained nothing on the idle one, and the launcher keeps its options.
Neither do more than 16 shards help. We did not find out what limits the rate at about 40M events/s. Fewer than 20 cores are busy; our guess is that each round waits for the shard of the hottest merchant.
With `-Xmx512m`, 48M events with a million merchants spilled, and gave the same record counts as with the default heap.

## Which windows close

A run over files ends its sources. For a backtest that would emit the open hour as if it were complete, and differ from the cluster. So a backtest closes the region that the restore point had closed, cut at `--to`,
and `--seal-all` asks for the rest. For the same reason, expired events in the range are an error unless `--allow-missing` is given.

The archive stores a closed region with each restore point, and not the steps. That suffices, because sealed output does not depend on when seals arrive.
Another pipeline's seal gets only what the archived region implies: the times that are closed for all keys if its keys differ, and only ended keys if its time differs.
