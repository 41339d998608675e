# Resident memory over a long run

**Problem.** In 30 minutes of `bench` at 2M events/s, the nodes' resident memory rose steadily from 3.95 to 4.33 GB.

**Cause.** A second run sampled each node's old generation and native memory every two minutes. Native memory was constant.
The old generation grew by 7 MiB a minute on an ingest node and by 3 on a worker, and resident memory followed it:

| Node | Old generation after 2 and 28 minutes, MiB | Resident, MiB |
|---|---|---|
| Ingest | 20, 200 | 254, 439 |
| Worker | 432, 502 | 1,311, 1,393 |

Index pages and steps live long enough to be promoted, and no full collection ran. The worker's first 400 MiB came from a backlog at the start.

**Wrong guess:** that growth would end at the initial size of the old generation, 128 MiB on an ingest node. The serial
collector of JDK 25 enlarges it during a promotion, up to the heap limit, before it collects it.

| Option | Result |
|---|---|
| Touch the whole heap at the start | Flat by definition, at up to 16 GiB for each node. Not tried |
| Collect when the used size is twice the live size | A worker would need 30 minutes for one cycle. Not tried |
| **Collect every 4 to 5.6 minutes** | Chosen; see [the benchmarks](../docs/benchmarks.md). The jitter keeps replicas from pausing together, and large heaps, whose pauses take seconds, are collected much more rarely |

**A second wrong guess:** that a full collection removes all garbage. A worker's live size still seemed to grow, from 386 to 465 MiB, while a class
histogram showed 92 MB of objects and 422 MB of filler: the collector leaves up to 5% of the old generation's capacity uncompacted. Nodes now run with `MarkSweepDeadRatio=0`.
