# Joins, tops and string keys

## Problem

The benchmark workloads have integer keys and almost no joins. Two pipelines of other shapes, in `testkit/src/test/resources/shapes`, cost 2,800 and 6,900 ns per event
on release c5113af, in one replica on one thread. Half of the first was garbage collection. They were written before these changes and guided them, so they are no independent test.

The machine had a load average of 30 to 170. Compared builds ran side by side, and all checksums of their sinks were equal.

## Changes

| Change | By itself |
|---|---|
| The first row of a join key is in the slot, and further rows in a list. Released snapshots, which have only lists, need no conversion | `ComponentBenchmark join`: 420, 365, 258 ns, against 458, 473, 459 on c5113af. This includes the new state tables |
| A `top` sorts its candidates in their list, without a batch and a stream for each group | `top`: 176, 203, 215 against 281, 283, 296; the same caveat |
| Strings are ranked by radix sorts of eight characters; dictionaries use open addressing, and a large one copies references without a search | `strings.yaml` without collections: 3,493, 3,930, 3,709 against 4,680, 5,479, 5,006 |
| Reusing the encoder's dictionary, and loading both ends of key strings ahead of their comparison | Rejected: 2,605, 2,626 against 2,323, 2,559 |

The anti-join seemed to have regressed, from 141 to 215 ns. Three more pairs gave 175, 147, 205 against 192, 216, 202; it was noise.

Every join side is inline, however wide. With a limit on the width, an added field could move a side beyond it, and a restore would drop the inline rows.

## Results

CPU time per event, in ns; c5113af first.

| | `joins.yaml` | `strings.yaml` |
|---|---|---|
| `ShapeBenchmark`, 62 s, seeds 11 to 13 | 2,828, 2,830, 2,496; 1,439, 1,468, 1,459 | 6,957, 6,877, 6,698; 4,381, 5,059, 5,005 |
| Of which collections | 1,336, 1,183, 1,136; 241, 224, 237 | 1,344, 1,270, 1,318; 888, 1,129, 1,296 |
| `ShapeClusterBenchmark`, speed 3, warm-up 75, seeds 31 to 33 | 9,645, 11,706, 12,993; 8,273, 9,056, 10,793 | 24,595, 24,988, 27,163; 17,535, 17,694, 18,722 |
| The same, warm-up 435, seed 41 | 9,481; 6,103 | 20,608; 15,049 |

The goal was 1.5 times. Joins reach it on one thread and in the one long run. In the short runs, about 40% of the new build's time is the compiler and the first touch of heap pages.
Strings miss it, at 1.4.

## What limits them

- Joins: probing is 31% of a worker's event loop, half of it for absent keys, which are searched and inserted one at a time. Left and anti joins sort their right side, though an
  anti-join needs no order; folding it instead would change its placement, which a replacement refuses.
- Strings: a key is a `String` with an array, so a probe has three dependent misses (21% of a worker), every hop creates and encodes the string again (half of an ingest node),
  and a checkpoint encodes every key (26%). Columns and slots that hold UTF-8 bytes would remove all three.

## Strings as bytes

| Change | Result |
|---|---|
| **The strings of keys as UTF-8, in the slot or in a byte array of its page (chosen)** | `strings.yaml` on a cluster, one run each: a worker's collections 54 to 25 ms/s, its event loop 170 to 171. Encoding each key costs what the saved miss gains |
| Waiting strings as UTF-8 in their lanes (commit "Try waiting strings as UTF-8 in their lanes") | Rejected. On one thread 3,369 + 1,461 ns in collections became 3,902 + 1,098 |
| `MaxTenuringThreshold=1` | No change: 1,867 and 1,860 ns in collections |

Each hop still creates a `String` for every row and encodes it again. Removing that needs columns of bytes, in every expression and codec.

## Two pipelines written after the tuning

`returns.yaml` and `requests.yaml` were written once the engine changes were complete, and were run once for each seed; nothing was tuned for them. `ShapeClusterBenchmark`
with speed 3 and a warm-up of 120, both builds and two pipelines at the same time on an otherwise idle machine. All checksums were equal. Figures are ns per event, c5113af and then `52a4cbcb`.

| Seed | `returns.yaml` | `requests.yaml` | CPU time that the host withheld |
|---|---|---|---|
| 83 | 9,633; 7,244 | 18,748; 15,605 | 424 s |
| 84 | 6,812; 5,073 | 13,867; 11,615 | 146 s |
| 85 | 7,353; 5,554 | 13,708; 12,579 | 0 s |

With seed 86, `joins.yaml` took 9,335 and 6,959, and `strings.yaml` 20,789 and 14,986. Both targets of 1.5 are missed. The new pipelines were not profiled. In `joins.yaml`, on a loaded machine, the
compilers, collections and page faults were 42% of a worker, and no engine change reduces the first. `ComponentBenchmark`, in three alternating runs: `join` 471, 419, 430 to 223, 235, 264 ns; `top` 433, 406, 391 to 171, 189, 182.
