# The cost of a feed

## Problem

From stored entries to the bytes for each shard, `main` took 60 to 80 ns per event and replica, and
the worker decoded them again. The goal of 1.1 server cores leaves 183 ns for everything, so the targets
were 20 ns on the ingest node and 5 ns on the worker, and 400 ns for all feeds of `pivara`.

Times are ns per event. `FeedBenchmark` replays 8 million events from main memory in spans of 8,192
rows, and prints its fastest round. Unless a table says "idle", other jobs ran on the machine (AMD EPYC
with AVX-512), and one program varied by a factor of two within minutes. Only figures from alternating
runs are compared.

## Roofline

A scalar loop that loads, checks a bound and stores takes 0.5 ns per value here, and a vector loop 0.1
to 0.25. `main` unpacks five columns, selects, gathers and packs four, and copies the result: about 14
passes, so 7 ns, and 1.3 ns to fetch 13 bytes from main memory. A byte that is sent costs 1.5 to 2 ns
in copies and loopback TCP, and 6 ns on the one-core machines, so one bit is worth one vector pass.

The first version was not slow because of its loops. It allocated about 115 bytes per event, which
the processor had to fetch from main memory, clear and write back.

## What was adopted

**1. Recycled arrays.** `ArrayArena` serves the decoder, gathers and expressions, and is reset for each
span. The encoder gathers a selection into one buffer instead of a new batch, a window that is constant
in a span stays a constant, and strings are found by their bytes. These went in together, with loops
that pack two or four values per word (1.6 to 0.85 or 0.55 per value; unpacking 1.2 to 0.85 or 0.7).

**2. A new batch encoding.** Three alternating runs on an idle 32-core EPYC with AVX2:

| | After 1 | After 2 |
|---|---|---|
| `main`, server | 16.9, 17.3, 17.5 | 15.5, 15.1, 15.5 |
| `main`, worker | 2.8, 2.8, 3.3 | 1.2, 1.2, 1.2 |
| `main` with 8 shards, server | 24.1, 24.5, 24.5 | 22.9, 22.4, 22.0 |
| `pivara`, server | 119, 112, 123 | 113, 114, 113 |
| `pivara`, workers | 17.7, 20.6, 19.3 | 10.8, 10.8, 10.3 |
| `main`, bytes stored / sent | about 14 / 8.05 | 12.5 / 8.15 |
| `pivara`, bytes sent | 31.9 | 27.7 |

- Long columns are packed in lanes, which the compiler vectorizes. That is the gain in time, and costs
  the 0.1 bytes. Starting a vector loop takes about 15 ns, so the number of loops decides. Per value,
  for 19 bits:

  | Values | Sequential pairs | 64 stripes, no waste | 3 stripes, 2.3 bits wasted |
  |---|---|---|---|
  | 7,680 | 0.83 | 0.31 | 0.12 |
  | 960 | 0.86 | 2.05 | 0.17 |
  | 192 | 0.92 | 5.21 | 0.43 |

  Each width therefore has the fewest stripes that waste at most half a bit, and most columns of an
  entry of 170 rows stay sequential.
- Deltas for ascending columns and dictionaries for up to 64 numbers are the gain in bytes: Pivara's
  hourly limit and `mcc` take 4 bits each. Finding the dictionaries costs `pivara` 6 ns, which is why its
  server is no faster.
- A header is read without walking its strings. That gain was not measured by itself.

The rewrite found a fault. A string index without a dictionary entry, which only a faulty producer can
write, took the first string of whichever entry began the span, so replicas could have disagreed.

**3. Comparisons with a constant in vector loops.** The compiler does not vectorize `bit << row`, but it
does vectorize `mask & BITS[row]`: 1.5 to 0.6 per value in a loop that compares two columns. Extracting row indexes in
groups of eight went from 1.1 to 0.7. After decoding, `main` went from 5.1 to 4.4 in the two quiet runs, and
`pivara` from 85 to 72.

**4. Lookups in the arena.** `pivara`: 108, 80 and 128 before, 99, 74 and 118 after.

**5. Strings with many values.** A column of distinct 36-character keys took 109 ns to decode from
entries, 88 to encode and 99 to decode on the worker. Without the search for duplicates in a single batch
or beyond 1,024 strings, decoding takes 35 and 26. A presized map brought encoding to 53.

**6. Spans.** A span takes four entries from each log in turn, so at 2M events/s it has half as many ranges.
The stride between first logs, 7,919, was -1 modulo 120, so consecutive spans of a backlog read nearly
the same logs; multiples of the golden ratio suit every log count. A span also grows with the shard count:
with 60 shards, 32,768 rows instead of 8,192 took the server from 3.8 to 3.0 times its decoding time, and
the worker from 0.8 to 0.5 (one run each). With one shard the size made no difference.

## On real nodes

A profile of three ingest nodes at 2M events/s, after changes 1 to 3 and 6, at a load average of 12:

| Read the journal | Decode | Filter | Gather and encode | Ranges, message and scheduling |
|---|---|---|---|---|
| 5.8 | 8.6 | 1.9 | 5.6 | 2.4 |

A later profile gave 21 ns for these together, and 2.0 ns for decoding on the worker. The first version's
profile had 36 ns for decoding, filtering and encoding, against 14 now, but it was sampled on the kernel's
tick (see below) in a run that fell behind.

The CPU time of whole processes did not resolve changes 1 and 2 on the shared machine. These are ingest
cores at 800,000 events/s, with both versions running at once on four cores, at load averages of 24 to 45:

| Change | Before | After |
|---|---|---|
| 1 | 0.367, 0.424, 0.375 | 0.364, 0.420, 0.334 |
| 2 | 0.404, 0.373, 0.319 | 0.400, 0.393, 0.316 |

In three runs one after the other, change 2 was 7 to 16% worse. Those had a start-up cache that kept
the JDK's array accessors out of the optimizing compiler, which may explain it; the table's runs had none.

## Not adopted

| Option | Result |
|---|---|
| Copy the runs between dropped rows, at 92% selectivity | 1.7 to 2.4 per value, against 0.5 for a gather |
| Fill the dropped rows from the end, for stages that ignore order | The kernels take 1.2 instead of 2.6 for `main`. It would serve only one shard of a sealed stage behind a dense filter |
| Find the bounds while gathering | 1.3 per value, against 0.5 + 0.1 in two loops |
| Whole bytes per value | The compiler did not vectorize the widening (0.65), and 3.5 more bits cost more than unpacking |
| Forward packed columns with a selection bitmap | Not built. The worker would do the sequential unpacking and the gather instead; estimated gain 5 ns, for one shard only |
| Patch outliers, such as large amounts | Not built. Estimated: 0.6 bytes saved for 1 ns |

## Wrong guesses

- A profile of a real node showed 57 ns for the feed, three times the benchmark, and cold caches were
  blamed. A node's timers fire at multiples of 20 ms, and that profiler sampled on the kernel's 4 ms tick,
  so it saw the same phase of every period. The table above was sampled every 1,009 µs from a
  high-resolution timer. The 57 ns were not measured again on that machine.
- Pivara's expressions and lookups were expected to need a change of plan, such as computing windows on
  the worker. They needed only to stop allocating.
