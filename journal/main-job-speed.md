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

## From 1.15 to 1.08 cores

Four clusters ran side by side on an idle machine, on eight cores each, with 40 s measured. The unchanged code took 1.14 to 1.20 cores. Each figure
is the difference from it in one round.

| Change by itself | Server cores | Seal to delivery p99, ms | Decision |
|---|---|---|---|
| Feed period 50 ms instead of 20 | -0.035, -0.024 | 192, 155 | Adopted at 40 ms |
| Feed period 100 ms | -0.068, -0.066 | 244, 206 | Too near the limit of 250 ms |
| Steps 295 ms apart instead of 95 | -0.047, -0.041 | 421, 440 | Adopted only for steps that release no output, so the latency stays |
| Producers send every 15 ms instead of 10 | -0.062, -0.100 | 193, 175 | Rejected: acknowledgement p99 is 25 ms |
| Tier-4 thresholds a third as high, against the first row | +0.040, +0.020 | 218, 173 | Rejected |

The plan tells the controllers the period at which a source's seals can release output, an hour in `main`. Other steps wait 390 ms, and ingest
nodes report their marks only with the heartbeat. The controllers went from 0.087 cores to 0.056 with the steps, and to 0.045 with the reports.

Four smaller changes were too small to resolve on whole processes. Chunks of 1,024 rows instead of 512 took 57.9 and 57.6 ns in `EngineBenchmark`
against 62.7 and 56.8, on a loaded machine. A branch instead of `Math.min` and `Math.max` in the search for a column's range took the feed from 1.6 to 1.2 times
its decoding time without AVX-512, and changed nothing with it (one run each). Loops for `greatest` and for unfiltered sums were not measured.

### What limits it

A profile on the idle machine, in ns per event and replica:

| Ingest node | | Worker | |
|---|---|---|---|
| Kernel: receive, write, sync, send, wake-ups | 27 | Probe of the state table, 13 of it waiting for memory | 22 |
| Parse, validate and index an entry; frames | 26 | Sums, the threshold's bounds, retained rows | 27 |
| Feed: read, decode, filter, encode | 26 | Steps, closes and checkpoints | 10 |
| Compilers and collector | 9 | Receive and decode; the event loop | 14 |
| | | Compilers | 21 |

The feed takes 11 ns in a loop that never sleeps, so half of its time is the cold start of each period. The compilers' share did not
respond to any option: 16 to 24 ns on a worker with tier-4 thresholds from 100 to 4,000, without type speculation, and with less unrolling. Whatever the threshold,
some methods reach it in the measured interval.

**Wrong guess:** that a longer warm-up would give 4x. After 100 s, Sealflow took 0.96 cores instead of 1.15, and the peer 3.28 instead of 4.04:
3.4x against 3.5x (one run each, at the same time on one machine, where the peer's second run was not sustained).

| Not built | Estimated gain | Why not |
|---|---|---|
| One ingest replica evaluates each log for all three workers | 0.07 cores | A paused ingest node would stall all three replicas, traffic would cross zones, and the filter would be computed once |
| Workers tell the feeds which groups have crossed, so that their rows are combined there | 0.10 | A feed would depend on its reader's state |
| Entries cached on the heap until the feed has read them | Under 0.01 | The cache's own misses cost what the copy does |

## After the redesign: 1.1 to 1.3 cores

Both builds ran at the same time under the profiler, on a busy machine. Figures are ns per event, for each replica or in the client.

| Cause | Cost | Remedy |
|---|---|---|
| The bound of event times parsed each entry again, and decoded its time column into a new array | Ingest 5.9 of 132 | The validator's parse is reused, and the maximum comes from the packed values: about 1.5 remain |
| The same in the producer, at the commit, when the entry had left the cache | Client 16 of 346 | Done at the append: 4 to 5 |
| The check for unpaired surrogates and the retry digests | Client 59 | No stream and no array for each string column; the caller's thread hashes a batch |
| The dense pages of the state table: two dependent misses for each probe | Worker 13 of 131 | See [the tables](operator-state.md#dense-pages-behind-an-index) |
| Controllers: more fields in each report, and more timers | 0.02 cores | None |

The closure lookup, the histograms and the followers' metadata were suspects, and are each under 1.5 ns.

**Wrong guess:** that the surrogate check took 41 ns, as the profile said. Without it, most of that time appeared in the digests, the next code
to touch the batch. It is probably the cache misses on columns that were generated 3 ms earlier.

### Several event loops in one process

An experiment started the nodes of one zone in one JVM, each with its own event loop and sockets. Three clusters ran side by side on an idle machine, once.

| Processes | Server cores | Compilers, cores | Peak memory, GiB | Acknowledgement p99, p99.9, ms |
|---|---|---|---|---|
| Nine | 1.28 | 0.24 | 3.3 | 24.4, 43 |
| Six: ingest node and worker together | 1.23 | 0.20 | 2.8 | 24.2, 31 |
| Three: with the controller too | 1.23 | 0.22 | 2.3 | 24.5, 54 |

It saves 4%, and was not kept. The roles compile different methods: in the measured interval, the C2 compilations that an ingest node and a worker had in common took 8 ms,
of 384 and 967. A worker's collections and its exhausted heap would also stop the acknowledgements. Handing feeds over in memory could save about 6% more, by the profile.

### More JVM options

Each ran on one ingest node and one worker, beside unchanged ones of the same cluster, twice. Figures are the event loop's change in percent.

| Option | Ingest | Worker |
|---|---|---|
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) | -4, -2 | -4, -1 |
| Tier-4 thresholds a fifth as high | -2, -4 | -5, -1 |
| `UseAVX=2` | -4, -2 | -1, +4 |
| Fewer loop optimizations | -3, -1 | -2, +1 |
| Young generation of 24 MiB | 0, -2 | +2, -1, and 9 ms/s more in collections |
| Young generation of 512 MiB | -1, -1 | +4, -3 |
| One code heap, committed at the start | 0, -1 | +1, -2 |
| Deeper inlining of smaller methods | -3, -1 | -2, +1 |
| No branch profiles, and tier-4 thresholds ten times as high (one run, busy machine) | +16 | +13 |

The unchanged node was usually the slowest by 1 or 2%, so nothing here exceeds the noise, and none was adopted.
