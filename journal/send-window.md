# The send window

## The problem

At 14M events/s, producers waited up to 10 s for an acknowledgement, and on nine servers live ones expired. A small copy showed the same: `bench` with 120 producers at 900,000 events/s,
three controllers, ingest nodes and workers as processes, and for 60 s a limit that allows about 460,000.

| Limit | Method |
|---|---|
| Disk | A loop device for each zone, throttled to 8 MB/s, for its controller, ingest node and worker |
| Link | The client in its own network namespace, behind a token bucket of 200 Mbit/s |
| Cores | A quota of 0.2 cores for each ingest process, at 2M events/s |

| Cause | Evidence |
|---|---|
| Queues were bounded by bytes: 8 MiB for each connection, and 64 MiB for each journal | At 8 MB/s that is many seconds, for heartbeats and controller calls too |
| Late answers to earlier heartbeats counted as answers without progress, so writers sent their windows again | Under the disk limit, the link carried 30 to 65 MB/s while the three journals wrote 12 to 17 |
| The sync of a checkpoint's first piece flushed all rows that the pause had written | Journals wrote nothing for 5 s, and the controllers elected |
| The rows that wait for a lagging producer were checkpointed every few seconds | Workers wrote over half of the disk's bytes |
| `bench` reopened a session whenever the client's memory was full | 100 to 1,200 reopenings in a run. It was found late, so only the last table is free of it |

## The design

A probe follows each eighth of a connection's window, and the replica answers it after its sync. One delay thus covers the link, the loop and the disk.

- The tolerated queueing is 50 ms times the logarithm of 16 MiB over a writer's share, so connections that see one queue converge on equal shares.
- The path's own delay is [measured by draining the queue](bug-higher-latency-throttles-producers.md#second-fix-measuring-the-path).
- The replica reports the part of the delay that a smaller window would not shorten: the disk's latency while its write queue is short, and pauses of its loop.
- The sender subtracts the pauses of its own loop ([the bug](bug-slow-callbacks-throttle-other-output.md)).
- Under contention, entries shrink to a writer's share, so each has a turn in about one round trip.
- A lagging replica gets committed entries from the writer for 5 s, because the three queues serve a writer at different times. Behind a long write queue, four fetches are unsynced at most.

## What failed

| Attempt | Result |
|---|---|
| A window of the last round's rate times 200 ms, with an additive increase | It jumped between 60 KiB and 1 MiB, and a connection with 8 producers got as much as one with 38 |
| Taking any delay that remains at the least window for the path's latency | Not run for long: a small connection would raise its estimate and push the others to do the same, without a bound. A limit of 600 ms on the rise throttled longer paths. Requiring a steady delay as well throttled paths with jitter |
| Counting the loop's pauses as queueing | `CatchUpTest` fell from 345,000 to 173,000 events/s after nodes were added |
| One initial window of 256 KiB | A worker's burst of output took several round trips. Workers start with 4 MiB |
| Feed slices of up to 100 ms instead of 10, under the core limit | About the same output in one run; withdrawn |

## Results

Both builds had the corrected `bench`, and mostly ran side by side on a machine with a load average of 60 to 190. Each figure is one run; all were verified and caught up within 25 s after the limit was lifted, and no producer expired.
The later build also contains other changes of that day. Rates are in thousands of events a second.

| Limit | Build | Acknowledged | Evaluated by a replica | Longest wait for an acknowledgement, s | Elections |
|---|---|---|---|---|---|
| Disk | `6c7d3edb` | 253, 261 | 237, 246 | 21.8, 25.4 | 1, 1 |
| | Window and flushed pieces | 342 | 321 | 5.4 | 0 |
| | And spaced checkpoints | 457, 382 | 319, 364 | 2.6, 4.0 | 0, 1 |
| Disk, 40 producers | `6c7d3edb` | 307 | 288 | 7.6 | 0 |
| | All changes | 392 | 370 | 2.8 | 0 |
| Link | `6c7d3edb` | 465, 468 | 377, 408 | 11.3, 13.2 | 0, 0 |
| | Window | 636, 518 | 457, 427 | 2.2, 2.0 | 0, 0 |
| Cores | `6c7d3edb` | 1,506 | 622 | 3.9 | 0 |
| | Window | 1,997 | 621 | 1.2 | 0 |

Without a limit, at 1M events/s, the median acknowledgement took 12.1 ms before and 12.0 after. The flushed pieces were not measured by themselves with the corrected `bench`.
The compilers took up to half of the core quota, and an offered 1.1M events/s gave 665,000 evaluated ones, so that row says little about warm nodes.

## Costs

- A path whose latency rises after connecting is throttled for 10 to 30 s, and the measurements of the path have [costs of their own](bug-higher-latency-throttles-producers.md#second-fix-measuring-the-path).
- With a saturated link and syncs of 1 to 600 ms together, an early version used 71% of the link in the simulator.
- A client's burst beyond 256 KiB on a new connection takes more than one round trip.
- At feature level 4 there are no probes, and so no window.

## What stands in the way

- **The first seconds.** A window that was sized for the earlier capacity needs a few long rounds to shrink. The one remaining election came 3 s after the disk was throttled.
- **The size of a sync.** A checkpoint's piece of 2 MiB takes 260 ms at 8 MB/s, and a journal's group up to twice as long.
- **The third replica.** Commits follow the faster two, so more is acknowledged than three copies allow, and the third fetches the rest later.
- **Checkpoints of waiting rows** still take a fifth to a third of a saturated disk. Producers advance unevenly, so output is slower than input.
- **Input is not limited by evaluation.** Under the core limit, a node accepts three times what it evaluates. Slowing appends for a lagging feed would also slow them during every catch-up, and was not built.

## An attempt to limit input by evaluation

A prototype delayed the replies to probes while `FeedLoad.isDelayingReaders` held, so that the windows shrink. In `IngestOverloadTest`, 1,728,000 events are delivered in each case, and at most 2,160,000 may be saved.

| Delay of a reply | None | 600 ms | 2.5 s |
|---|---|---|---|
| Saved events | 3,751,200 | 3,614,400 | 2,445,600 |

It was withdrawn. Output does not rise, and even a delay of seconds misses the limit. That signal also holds after readers have left a server, and during a catch-up, where producers should not wait.
