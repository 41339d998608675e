# Hot keys were stale, and had wrong shares

**Found by** an independent model-run test. An idle key ranked first for 150 s. Keys with 60% and 10% of the events were shown with 6% and 7%, and later with 98%.

| Cause | Fix |
|---|---|
| The distance between samples grew with all rows since the start | It follows the rate, so that the samples span 15 s. They expire after 30 s |
| A combined row counted as one record | It counts as many as its partial count says |
| The operator sampled rows after lanes had grouped them by key | The engine samples rows when they arrive |

**Remains.** Combined rows have a count only if the component computes `count` or `avg`. Otherwise it shows no hot key while its rows arrive combined, in which case a hot key adds little to the shard's load.
A count in every combined row would change the feed's format, and cost all aggregates a column.

**Cost.** About nine formatted keys a second for each component and shard, and one addition for each combined row; not measured.

**Tests.** `HotKeyTest`, `KeySamplerTest`.
