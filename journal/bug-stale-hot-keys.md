# Hot keys were stale, and had wrong shares

**Found by** an independent model-run test. An idle key ranked first for 150 s. Keys with 60% and 10% of the events were shown with 6% and 7%, and later with 98%.

| Cause | Fix |
|---|---|
| The distance between samples grew with all rows since the start | It follows the rate, so that the samples span 15 s. They expire after 30 s |
| A combined row counted as one record | It counts as many as its partial count says |
| The operator sampled rows after lanes had grouped them by key | The engine samples rows when they arrive |

**Aggregates without a count.** Combined rows at first had a count only if the component computed `count` or `avg`, and any other showed no hot key while its rows arrived combined.
Under the rules V5, its combined rows get a count as their last column, which the merge ignores. No state or result changes, and no earlier release reads such a feed.
Sending sample batches uncombined was rejected: logs that never combine would outweigh those with the hot key.

**Remains.** A deployment under earlier rules shows none until it is replaced.

**Cost.** About nine formatted keys a second for each component and shard, and one addition for each combined row. An aggregate without a count pays for one where its rows are combined. Neither was measured.

**Tests.** `HotKeyTest`, `KeySamplerTest`.
