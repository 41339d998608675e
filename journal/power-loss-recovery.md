# Recovery of a wide cluster from a power loss

## Problem

Nine servers run `pivara` at 2M events/s with 12 shards, 18 ingest nodes and 36 workers. All lose power, and restart after 5 s.
One run was current 48 s after the restart; the target is 24 s. Two later runs, of 0.4.0 and of `6c7d3edb`, **never caught up under load**:
outputs were 78 s late after 85 s, and 50 s late after 70 s.

CPU-seconds of all servers in the run of `6c7d3edb`, from the threads' counters. The servers offer about 630 in 10 s.

| Seconds after the restart | Ingest loops | Evaluation threads | Worker loops | Restores | Compilers | Collectors |
|---|---|---|---|---|---|---|
| 10 s before the fault | 52 | 6 | 125 | 3 | 6 | 4 |
| 0 to 9 | 41 | 16 | 48 | 33 | 166 | 9 |
| 9 to 19 | 64 | 43 | 143 | 121 | 149 | 45 |
| 19 to 29 | 82 | 41 | 172 | 4 | 141 | 72 |
| 29 to 39 | 105 | 39 | 155 | 6 | 65 | 59 |
| 39 to 49 | **129** | 17 | 143 | 4 | 25 | 33 |
| 59 to 69 | **125** | 21 | 136 | 9 | 22 | 33 |

The compilers had finished and the workers were near their usual load, while the ingest loops stayed at two and a half times theirs.

## Spans were evaluated again for each shard

Earlier runs on one machine had two or three shards. This command has the cluster's streams for each ingest node, and reproduces it:

    bin/sealflow bench --workload pivara --rate 500000 --producers 40 --merchants 75000 --cards 5000000 --share-processes \
      --ingest-nodes 6 --workers 12 --shards 12 --setting memory=3GiB --fault power-loss --outage 5 --recovery 200 --warm-up 40 --duration 60

Each zone evaluated 3.3 to 5M rows a second for an input of 0.5M, nearly all on the event loops. The [span cache](span-cache.md) served two cases with an evaluation for one stream,
which it had taken to be rare:

- Combined rows cannot be sliced. Spans that current streams cause do not end at steps, so each lagging shard of each combined feed needs slices of them.
- Rows that were sent directly are not stored. A stream that returns to an earlier offset, as after a copied checkpoint or a new writer, misses them.

Both grow with the shards, and a saturated loop creates more lag. Now the second view that misses a span has it evaluated and stored for all views, without combining if it needs a slice.

| Option | Outcome |
|---|---|
| Store all views at the first miss | 1.53 evaluations in the randomized `SpanCacheTest`, whose limit is 1.5: one late reader paid for all |
| **At the second view's miss** | Chosen. Five shards that return to the start cost 3 evaluations in all instead of 6, and more shards cost no more |
| Let a chunk overrun a step's range | Not built. A server cannot tell a step's range from a barrier without a new field |
| Never combine for a lagging stream | Not built. The workers would get all rows of the whole backlog |
