# Where the main job's CPU time goes

Figures are server cores for `sealflow bench` at 2M events/s, nine node processes, 20 s of warm-up and
20 s measured. Each is one run, and runs of one configuration differ by up to 40% on these virtual
machines, so only differences that repeated on several machines were adopted.
[Benchmarks](../docs/benchmarks.md) has the final figures, and the last section the later work.

## Roofline

| Hop, per event and replica | Bytes | Least time | Measured |
|---|---|---|---|
| Receive, validate, write and sync | 14 | 28 ns (write and fsync alone) | about 70 ns |
| Feed: decode five columns, filter, encode four, send | 7.5 | 20 ns (codec with a warm cache) | about 80 ns |
| Worker: decode, sort, two hash tables | | 6 + 20 + 2 x 25 ns | about 170 ns |
| Compiler and collector, both nodes | | 0 | about 35 ns |

Three replicas of 124 ns are 0.75 cores. The measured column is from a profile on an 8-core machine
whose total was 2.5 cores. No single item exceeds 8% of it: the largest are cache misses in the state
tables (25 ns) and the loopback send (11 ns).

## JVM options

On a 32-core machine, in this order:

| Options | Server cores |
|---|---|
| None (first run; heap pages untouched) | 4.79 |
| Transparent huge pages | 3.35 |
| + 512 MiB young generation, pre-touched | 3.19 |
| + no tiered compilation | 3.18 |
| Huge pages, young generation, lower tier-4 thresholds | 2.84 |
| None again | 3.18 |

The first figure shows the cost of first touching guest memory, not of the options. Huge pages alone
gained nothing that exceeds the noise; they stay because the state tables are far larger than the TLB.

On three 8-core machines, each running the same sequence. A dash is a run that fell behind.

| Options, added one by one | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Huge pages | 3.51 | 2.76 | 4.19 |
| + shallow inlining | 3.25 | 2.46 | - |
| + lower tier-4 thresholds | - | 2.47 | - |
| + feed batches of 8,192 rows instead of 32,768 | 3.31 | 2.30 | - |
| + 512 MiB young generation, pre-touched | 2.80 | 1.93 | 2.83 |
| Instead: shallow inlining, all thresholds scaled by 0.05 | - | 2.35 | 3.38 |

- The optimizing compiler still took 64 ns per event on an ingest node 30 to 50 s after the start,
  because methods that run 50 times a second reach their threshold late and then inline deeply. With
  shallow inlining and lower thresholds it took 7 ns after 40 to 60 s.
- With a 128 MiB young generation the rows that wait for a step survived two collections, and a worker
  promoted 200 MB/s. Workers now get 512 MiB. Pre-touching was left out, because it adds seconds to
  every start.

## Cold entries

An entry is parsed for the feed up to 20 ms after it arrived, and has left the cache by then. Its ten
column headers form a chain of dependent misses: 20 ns per event, and 42 ns more for unpacking. Loading
every cache line of the batch first, with independent loads, and the smaller batches brought these to
5 and 10 ns. Moving the headers to the front of the format was the first idea, and became unnecessary.

## Wrong guess

The first profiles were read at 2 ms a sample. The kernel's timer ticks every 4 ms, so every figure
was half of the truth, and the goal looked much nearer than it was.

## From 2.1 to 1.15 cores

| Commit | Server cores, idle machine | What had changed |
|---|---|---|
| `f0990c9` | 2.1 | |
| `bc08d9f` | 1.66 | [Speculative thresholds](speculative-thresholds.md), [feeds in recycled arrays](feed-speed.md), fewer objects for each append |
| `a80d510` | 1.22, 1.28 | One table for totals and holds, vectorized packing, the [AOT cache fault, the event loop and the journal](append-speed.md) |
| `3788327` | 1.11 to 1.17 (40 s measured) | Earlier profiling, rarer checkpoints |

The floor, from loops that do nothing else, for each replica: 38 ns in the kernel to receive, sync and
acknowledge; about 15 ns for the feed; 8 ns to send and receive its bytes; 23 ns for one slot among 300,000. That is
84 ns, or about 260 ns for three. After 12 minutes a real ingest node took 75 ns and a worker 76 ns, and the controllers
take 41 ns in all. In the benchmark's first minute the compilers add 10 to 30 ns on each node.

**Wrong guess:** that 1.15 cores would be 4x. The peer had measured 403k to 447k over 20 s. Over 40 s, and on memory that
had been written before, it also gains, to 485k to 509k. The goal needs 1.01 cores.

Not tried: a feed period of 40 ms instead of 20, and a linger of 12 ms instead of 8. Both would spend latency that is
now spare (100 ms and 7 ms) on fewer wake-ups with a cold cache, which are the largest remaining cost.
