# Bounding the strings that a feed computes

**Problem.** Stored bytes do not bound what an expression computes. Three reproductions ended ingest nodes: [`replace` on many events](bug-replace-expansion.md), [a long constant](bug-computed-strings-end-ingest-nodes.md),
and a span that merged many limited entries. The aim was one mechanism for any producer that changes no result. It was reached for everything but the output of a single entry.

| Option | Result |
|---|---|
| A static bound for each row | For `replace` with a field it is the limit of a record, so every slice and entry would have one row |
| Count the computed characters, and start again in slices when they exceed a share of the heap (chosen) | Needs no analysis and no format, and covers every function and deployed component. Ordinary spans pay one addition for each computed string |
| Abandon a span of several entries whose output exceeds that share (chosen) | The feed server already handles an evicted span. The next span is one entry |
| Chunks that end within an entry | Not built. It is the only complete fix, but offsets, cuts, checkpoints, a standby's frontier and a reader's failover all count whole entries |
| Stream a chunk's fragments from disk | Not built. The worker assembles and decodes the whole chunk, so it would end instead |
| Send the stored rows, and let the worker evaluate them | Not built. A worker too can pause its input only between entries |
| Stop serving the feed, with an alarm | Not built. The pipeline would still stop, and also for chunks that pass today |
| Producers estimate the growth from their events' lengths | Not built. Another stored field, and entries of one row for events of a few KB. It misses producers of 0.4.0 and saved entries |

**Design.** `StringFunctionEvaluator` counts its results in the evaluation's `ArrayArena`. Beyond the limit, `OriginEvaluator` discards the evaluation, and `SlicedEvaluator` computes each feed from a few rows at a time. A single row has no limit.
Slices are combined whenever a combiner can, because their records could be far larger than the partial results that the whole span would have given.

The first version missed the JSON text of errors. An independent model-run test ended all ingest nodes with a backlog of 8,000 failing events that shared a lookup value of 100 KB. `ErrorReporter` now counts that text too.

`EntryRowLimit` stays, because only it bounds the output of one entry. `SpanLimit` stays, so that a steady stream of large rows abandons no span.

**Checks.** With every span forced into slices, `PlannedExecutionTest` matched the oracle on 8 seeds of each scenario.

**Cost.** A span beyond the limit loses the work up to it, and its feeds no longer share their components. Time is not bounded: an entry that computes GBs blocks the event loop, so its node counts as unreachable (`costly-batch-blocks-ingest-nodes`). On an overloaded machine, 6,000 events of 400,000 characters each took 94 s, with correct results.

`FeedBenchmark` shows no cost for other spans. The server's nanoseconds for each event, in three runs beside the earlier code on a shared machine:

| Workload | Before | After |
|---|---|---|
| `main` | 14.4, 14.8, 14.3 | 14.2, 14.1, 14.2 |
| `pivara` | 113.8, 113.7, 124.3 | 113.6, 113.0, 123.5 |
