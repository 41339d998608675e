# The span cache

This replaces the [shared scans](shared-scans.md). Their offset ranges remain.

## Problem

Lagging streams shared an evaluation only while heuristics held them at one offset: five versions of "who waits for whom", with
nine constants and a load report in every poll. On nine machines they did not merge, and servers evaluated each row 10 to 12 times.
On 60 one-core machines the cluster collapsed without a fault, at 17 to 20 million evaluated rows a second for 2 million of input.

The power loss of `pivara` on one machine, at `1c2056dc` and a load average of 17 to 20, sampled every 3 s:

| During the replay | Figure |
|---|---|
| Rows that an ingest node evaluated | 4 to 15 million a second |
| Rows that its bytes would serve in full | 0.1 to 2.8 million a second |
| Its event loop | 95% busy for most of the time |
| Workers | 15 to 95% busy, changing from sample to sample |

Two limits were visible: the repeated evaluation, and one thread for appends, evaluation and sending. Even with one evaluation, that thread
reached only 2.8 million rows a second.

## Options

| Option | Outcome |
|---|---|
| Make a repeat cheap | Refuted before: decoding and the common lookups cost 28 ns, and `pivara` has 43 streams on a server |
| A queue on disk for each stream, filled by one scan | Not built. A stream that opens later needs another scan, and a restart opens them over 10 s |
| Blocks of one log at fixed offsets | Not built. Current readers need spans of many logs, so there would be two paths and two evaluations. A block of 8,192 rows is also half a second of a log, which is five steps of `main` |
| Plan spans so that every open stream needs all or nothing of each | Not built. It fails when a stream opens later or its logs change, and that was the case on nine machines |
| **Cache spans as they were read, and slice them for a reader that needs a part** | Chosen. A slice costs a decode and an encode of that reader's own rows, so all readers together cost one more pass, at any offsets |

Memory cannot be the store: a minute of `pivara`'s shuffled rows is 3.5 GB. Scratch files that are never synced use the page cache while it
lasts, need no second tier, and stay off the heap, whose collections delay acknowledgements.

## What each change gained

Evaluations of an event in the worst zone, in the deterministic `CatchUpTest`:

| Case | Shared scans | Cache |
|---|---|---|
| Power loss | 1.28 | 1.09 |
| Burst, `SEAL` or `ORDER` stage | limit 1.5 | 1.00 |
| Burst, all modes | 1.19 | 1.11 |
| Logs that moved between nine nodes | limit 2.5 | 1.52 |
| 272 readers at random offsets, in `FeedSharingTest` | limit 3 | 1.00 |

The rest comes from standbys that discard their chunks when they begin to follow a writer, and from readers that change their server.

| Change | Evidence |
|---|---|
| The cache and the background thread | They went in together. On 60 one-core machines the collapse without a fault ended: 2.0 million evaluated rows a second |
| Store rows for a lagging stream that does not read the log yet | On nine machines the first version evaluated 1.4 times the backlog. A reader that was still in an earlier segment, on another server, counted as not needing the log. The gain was not measured there again |
| Link the extents of a log | Searching a tree for each chunk was 8.8% of a replaying ingest node; planning is now 5.4%. One profile each |
| Free a span when every view has read it, instead of after 20 s | Writing went from 10.8% to 3.5% of the node, because most of it was the mapping of fresh pages. One profile each. Standbys that discard chunks then cost 1.7 evaluations, so a span now stays for 5 s |
| Weight the background thread by chunk size | With equal turns, workers were 25 to 40% busy for 12 s after their restore, while sparse feeds used the thread. They never run out of credit |
| Evaluate for current streams in the background too, while the loop is saturated | On nine machines a backlog never drained, with loops 97% busy and idle cores. The loop evaluated the head, stored it for the lagging streams, and had no time to copy |
| A second background thread | One evaluated 3.1 to 3.4 million rows a second on the busy machine, at 215 ns a row, and workers had idle time. With two, servers reach 3.5 to 4.9 million and all workers are 98% busy. The load average of that run was 50 instead of 24, so the times are not comparable |
| Keep the priority of a stream for the first 10 s of a delay, and weight by the square of the lag | See the last wrong guess. They went in together |
| Merge small chunks on the worker | Not measured by itself. In `EngineBenchmark`, a third as many chunks save a worker 55 ns for each event |

Keeping consecutive spans on one pool thread, for its processor cache, gave 200 instead of 215 ns a row in one profile each. That is within the noise, and was removed.

## Wrong guesses

- **A new stream can count as current for its first second.** Eleven of them, each with a backlog, delayed a current reader by 1 s.
- **Then it can count as lagging.** Its first chunks came from the background thread, after the pass had been flushed, and waited for a whole
  period: 451 ms instead of 327 in `WideClusterTest`. A new stream now lags once a read of its own fills a span.
- **A pass that waits for the background thread has ended.** A saturated server then answered no poll, and its readers left it.
- **Larger spans would amortize the chunks.** 24,576 rows cost the server 142 and 184 ns for each event, against 130 and 127 for 8,192. They leave the
  processor cache. Workers merge small chunks instead.
- **With a cache, lagging streams need no order among them.** A paused zone returned, and its workers read from a healthy zone's server while their own was being
  repaired. The healthy zone's streams were delayed by a second, became one offset among twenty, and outputs were 13 s late. The shared scans had an exemption
  of 10 s for this, which had been removed with them.

## Fused decoding, lookups and filters

The estimate was 70 ns, from a profile in which decoding cost 42 ns and lookups, filters and currency totals 80. `FeedBenchmark` with three shards now gives:

| Part | ns for each event | Hand-written loop for this workload |
|---|---|---|
| Decoding | 13 | 13 |
| Lookups, the map, and the validity filter | 11 | 14, with the next row |
| Currency totals | 9 | |
| Four dense feeds: further filters, partitioning and encoding | 55 | 34, for two feeds |
| Eleven sparse feeds | 13 | |

A perfect fusion of the first three rows would gain 6 ns, so it was not built. The profile is flat: gathers 16%, value ranges 7%, dictionaries 5%, partitioning 10%.

| Tried | Result, in three pairs of runs side by side |
|---|---|
| Detect unmatched lookup keys with an OR, which vectorizes, instead of a maximum | Kept: the lookups' part went from 15.0, 16.8 and 21.7 ns to 11.1, 14.7 and 20.4 |
| One branch-free pass for each of up to four shards, instead of a counting sort | Removed: the dense feeds were 3 to 7% slower |

What remains is the number of dense feeds, which the plan decides.

## Final runs

[The manual](../docs/benchmarks.md) has the verified run of `36f4750d`, with the seed 152. The power loss, in order, one run each:

| Commit | Load average | Outputs after the restart |
|---|---|---|
| `1c2056dc`, shared scans | 17 to 20 | Not current after 79 s, with a lag that stayed at 53 steps |
| `a2511249`, one background thread | 23 to 26 | 21 steps behind after 60 s |
| `36f4750d` | 28 to 39 | Current after about 56 s, by the lag metric. This run, with seed 151, was stopped during its verification and has no report |

Faster restores, more frequent checkpoints and a faster engine landed in between, so these rows do not isolate the feeds.

The stopped run also showed two weaknesses:

- The fair queuing starves sparse feeds with an old checkpoint while dense ones saturate the threads. The greatest lag rose from 48 to 73 steps for 27 s, and then fell to 19 within 9 s.
- After a zone had been paused for 60 s, the healthy zones were 3 to 4 steps behind for 12 s, which is probably more than the limit of 3 s. All returning workers read from the same
  healthy zone, whose server also serves the repair. They should wait for their own server, or at least divide between the two zones.

## Left

- Combined rows do not tell their entry, so a part of a span is evaluated again for such a feed. That happens only where a stream starts or its logs change.
- A current stream stores nothing for shards that are down. Their backlog is evaluated a second time when they return.
- The event loop still reads the journal, writes the cache and sends, so more than two background threads would gain little.
- Checkpoints are 2 to 19 s old at a fault. A server has to evaluate that whole stretch, mostly for a few shards, and workers are half idle for about 10 s meanwhile.
- A real node spends 200 to 235 ns on a row, and `FeedBenchmark` 105 to 130. The profiles have the same shape. Sibling hardware threads are the suspected cause.
- The number of constants did not fall. Nine that decided who waits are gone, and about as many limits on space, time and threads came.
