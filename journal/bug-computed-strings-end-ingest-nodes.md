# A map that added 20 KB to each record ended all ingest nodes

**Found by** an independent model-run test: 50,000 events of 50 bytes, and a `replace` in a template of 20 KB from a lookup table or a literal. All three ingest nodes ran out of a heap of 512 MiB.

**Cause.** `SpanLimit` bounds how many entries are evaluated together, but an entry is evaluated as a whole. Its 8,192 short rows became 160 MB of strings, which the encoding copies.

| Option | Result |
|---|---|
| Evaluate an entry in slices | Its chunk is still one message, at the server and at the reader. Chunks that end within an entry need a row index in every offset ([large records](large-records.md)) |
| Fewer rows in every entry | Costs every pipeline throughput, and a longer template defeats any constant |
| The plan limits the rows of an entry by the constants that its functions copy (chosen) | Pipelines that add at most 1 KB to a row are unchanged |

**Fix.** `EntryRowLimit` follows literals and lookup values through the inline components. Producers get the result in `Source.maxEntryRowCount`, and a stage applies it to its output logs. It needs the rules V5. That alone still ended the nodes, because five spans of 32 MB and a copy of each chunk for every reader exceed that heap. So `SpanLimit` now shrinks with the heap.

**The first fix slowed producers.** An independent test put 100 KB into an unused column of a lookup table, and `produce` became seven times slower. The longest constant was charged to every string field,
and the send window shrank with the entries. Lengths are now tracked by field, and the window keeps its rows.

**Limited entries still formed an unlimited span.** `SpanLimit` follows the recent spans. After 2,000 events that a filter dropped, it allowed 8,192 rows, and a map then added 100 KB to each of 5,000.
On real processes with a backlog, two of three ingest nodes ran out of 1 GiB. Such a span is now [abandoned and read again](sliced-evaluation.md), and the same run delivers all records.

**Open.** Entries that were saved before a replacement added the map, and those of a producer that was open then or is of 0.4.0, are not limited. Nor is growth that depends on the events' own strings. Both matter only for strings that a worker reads.

Nor does `EntryRowLimit` count the text of errors, which quotes a lookup value once for each failing row (`error-rows-end-ingest-nodes`, found by an independent model-run test). Counting it would shrink the entries of pipelines in which nothing fails, and was not tried.

**Tests.** `EntryRowLimitTest`, `LargeEventTest.producerLimitsItsEntriesByTheComputedStrings` and `SpanCacheTest.oversizedSpansAreReadAgainWithFewerEntries`.
