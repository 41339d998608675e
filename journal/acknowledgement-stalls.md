# Acknowledgement stalls when an ingest node is killed

**Problem.** `bench --time-scale 3600 --fault ingest-kill` stalled acknowledgements for 46 and 54 ms; the limit is 50.

**The kill costs nothing; the return does.** `ack_stall_ms_by_second` puts every long stall 4 to 6 s after the kill, when
the node is back. Three things happen then, while each acknowledgement needs both survivors:

| Cause | Evidence | Change |
|---|---|---|
| A survivor collects garbage | Young pauses of 15 to 35 ms, with page faults as the old generation grows | Index and cache without objects ([append-speed](append-speed.md)): 2 to 3 ms |
| Every writer rolls, and commits nothing meanwhile | 17 to 28 ms for the controllers' answer, the most for the first rolls, and also on tmpfs | A roll starts when all entries are committed, or else at the next tick (replaced below) |
| The node fetches 150 MB at full speed | The longest stalls fall in that second | A peer serves one fetch in an iteration; entries that no writer waits for are copied at 40 MiB/s |

Longest stall in ms on idle 32-core machines, one figure for each run. Rows are comparable only on one machine.

| Machine | Variant | Kills | Pauses |
|---|---|---|---|
| 1 | Before | 112, 81, 102 | 36, 44, 41 |
| 1 | Short collections, one fetch in an iteration | 97, 145, 96 | 21, 44, 27 |
| 2 | The same | 55, 56; 37 on tmpfs | |
| 2 | And 16 fetches in 100 ms | 43, 34; 40 on tmpfs | |

Serving one fetch at a time was expected to suffice, and did not help on machine 1. Why that machine stalled twice as
long is not known; tracing on machine 2 showed no slow fsync. The later start of a roll was not measured by itself.

A test of the rate limit showed that a restarted node also fetches for segments that have not rolled yet, so the limit
covers those too. With all changes, on six cores of a machine with a load average of 45, five kills and wipes in one run
stalled for 82, 34, 25, 24 and 23 ms. The first return is always the slowest, probably because its code has never run.

## Tracing

Two of six later kills still stalled for 77 and 78 ms. A temporary patch logged every roll, every fsync over 7 ms, every
safepoint, and the stack of any event loop that had been busy for 9 ms. It ran at 500,000 events/s on six cores of a
loaded machine, so its times rank the causes and are too high for an idle one.

| Cause | Evidence | Change |
|---|---|---|
| The pause of a roll | The slowest roll of each second took 21 to 68 ms | A roll without a pause, below |
| The first fetch links its code, on both survivors at the same instant | 18 and 27 ms in reflective codecs, a lambda's call site and a record's `hashCode`. The client took 9 ms for its first roll | `FailoverWarmUp` runs those messages at start, on another thread |
| A fetch of 256 KiB is hundreds of reads when entries are small | Survivors busy for 15 to 38 ms, mostly in `serveFetch` | A fetch reads for at most 1 ms |
| The generator's JVM collects garbage | On an idle machine, 12 to 23 ms about every 7 s: each young collection copied the same 25 MB | `bench` promotes after one collection. Most pauses are now under 12 ms, the longest 17 |

Wrong guesses:

- **TLS handshakes with the returning node.** One sample in three returns. They stay on the event loop.
- **A wipe's deletion delays the survivors' fsyncs.** Deleting 800 MB left a concurrent fsync at 11 ms or less. That file
  system has no journal; one with a journal was not tried.
- **A checkpoint's fsync delays them.** One fsync of 96 MB did delay others by 25 to 60 ms, but the checkpoints of `main` have
  11 MB, and the ingest nodes had no slow fsync during the slowest of them. Pacing them was not built.
- **A young generation of 192 MB for the generator.** Pauses became about nine times as frequent, and no shorter.

## A roll without a pause

The writer asks which replicas would stay. If two do, it sends the roll at its committed offset X and keeps committing
what both have synced. Those entries are on a quorum of the old segment and of the new one, and carry the same epoch.
The earlier objections each had a small answer:

| Objection | Answer |
|---|---|
| The controllers must promise to keep the two | They promise nothing. They decline a roll that would drop one, and the writer repeats it with a pause |
| A step may already cover an offset above X, and its region would make valid entries late | Declined too. A step that commits after the check is harmless, because the new segment's start state is already fixed |
| A delayed copy of the first request can succeed after the second was sent | Either end is valid: everything between them is on both kept replicas |
| A replica that finds a corrupt entry above X would start the new segment with a short tail, and be trusted | It carries its longest tail across a roll. `RollTest` fails without that |

Replacing the incarnation inside the open segment was not built: the node could acknowledge only after copying the whole
segment, and it does not cover a move to another node. The simulator finds the patch `commit-without-kept-replica` at seed
137, and `roll-off-kept-replica` at seed 152 (8ce7dc7). Its `QuorumMonitor` had to change: the offset with which a writer enters a
segment may rest on earlier acknowledgements of the same epoch, by replicas that the new segment lists.

Longest stall in ms for each injection at 2M events/s, on three idle 32-core machines. Every run was verified.

| Machine | Commit | Variant | Faults | Stalls |
|---|---|---|---|---|
| 3, memory touched first | 02794d6 | Before | 6 kills; 2 wipes | 42, 39, 25, 20, 31, 24; 33, 35 |
| 3 | 07f6ed9 | Roll, warm-up and 1 ms fetches | The same | 32, 29, 39, 19, 31, 18; 26, 25 |
| 4 | 473ab90 | And early promotion | 12 kills | 30, 26, 20, 34, 24, 19, 26, 20, 30, 20, 20, 21 |
| 4 | dda0b21 | And a linger of 12 ms | 6 kills | 35, 30, 33, 27, 31, 39 |
| 5 | 4ef1bdf | Linger of 8 ms | 8 kills | 30, 27, 29, 32, 25, 18, 23, 24 |
| 5 | 4ef1bdf | | 2 wipes; 2 pauses | 30, 27; 19, 22 |
| 5 | 4ef1bdf | `--workers 6 --outage 20` | 3 worker kills, each with a move | 29, 17, 17 |

Machine 3 did not reproduce the 77 ms, so the gain on the machine that showed it is unknown. The first three changes were not
measured one by one. The 39 ms of 07f6ed9 came with a collection of 23 ms in the generator. A second without a fault has a
longest stall of about 14 ms. The 12 ms linger beats against the generator's 10 ms batches, and raised the median
acknowledgement from 12 to 18 or 19 ms.

The 51 to 60 ms during a replica's move did not recur, and the old code was not rerun for it. The generator's collections
are the suspected cause.

## Stalls during a backlog

One wipe during a backlog had stalled acknowledgements for 851 ms. That run was not reproduced. In overloaded runs, stalls of
that size occurred with or without a fault, and matched the iterations of the client's event loop: the generator produced
8,192 events for each of 120 producers in one task. It now yields after one batch interval. At 2M events/s on six loaded cores,
the longest stall was 9.8 and 11.7 s in two runs before, and 268 ms in a shorter run after, which also had the early promotion. There a wipe added nothing, and no
replica lagged when it came.

Two limits remain. Producers with full windows share a connection in turns of 512 KiB, which is probably why some waited
2.7 s between two acknowledgements on those cores after a power loss. And a replica that lags acknowledges nothing
until it has fetched its gap, so losing another one at that moment stalls its writers for that long. A roll would skip the
gap. It was not built, because it would add rolls exactly under overload.
