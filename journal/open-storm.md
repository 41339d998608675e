# Thousands of producers that open at once

## Problem

When 5,000 producers opened on six cores, outputs were 8 to 11 s late. The cluster had 15 node processes, and one process held eight clients.

| CPU-seconds in the first 10 s | | Largest part |
|---|---|---|
| Nine ingest nodes | 36 | 68% the compilers, three quarters of that C2 |
| Three workers | 10 | 69% the compilers |
| The producers' process | 9 | Its 32 event loops. TLS handshakes took a sixth of them |
| The leader | 3.6 | Flat: decoding 12% of its loop, choosing replicas 11%, checks of rolls 6% |
| Followers | 2 | |

So the leader was not the limit. The compilers of twelve cold processes took the cores, and the producers' process got less than one.
Its loops answered 2 to 7 s late, and each member that had joined held the windows open meanwhile. The [admission](overload.md) did not notice:
it returned a permit when the leader had opened the log, and after a second in any case, so it admitted at least 512 producers a second.

## Options

Single runs on a shared machine, unless several figures are given.

| Option | Peak lateness | Decision |
|---|---|---|
| None | 9.1, 8.4, 10.6 s | |
| C2's threads at nice 10 | 14 s, and producers expired | Rejected. Each process has its own scheduling group, so a thread's priority does not reach other processes |
| No C2 | 6.7 s | Rejected: it slows the data path for ever |
| **A permit lasts until a replica has heard the writer, and late openings remove permits** | 2.7, 3.3, 2.9 s, alternating with the first row | Chosen |

The time from the join to the reported contact includes the queues of the client, the controllers and the ingest nodes, whichever is slow.
There are 128 permits at first, 512 at most and 64 at least. The last producer now opened after 16 to 17 s, against 11 s.
In a quiet cluster, the 129th simultaneous producer waits for one report, up to 0.3 s.

## Three amplifiers

| Fault | Evidence | Change |
|---|---|---|
| A call that a busy leader had not answered in 400 ms went to the next controller, and the next reply brought all pending calls back | 900 openings caused 52,000 redirects in the simulator, with 1 ms for each task of a controller | A leader that has answered any call since counts as responsive: 5,600 redirects |
| A node above a load of 0.7 got no new log. When all are near that limit, the few below it got every log | 973 to 2,286 logs on the nodes of one zone | A node must also be 0.15 above its zone's median |
| The logs of a paused process time out one by one, so fewer than 100 looked like ended sessions and were recovered | `ProducerStormTest` failed once its openings were spread over time | Writers that have been silent for half the timeout count toward a mass silence |

The first probably contributed to the six elections on [1,000 machines](width.md#on-1000-machines); no run has isolated it.

## Left

- Each idle log sends a heartbeat to three replicas every 200 ms. At 5,000 producers that is 75,000 appends a second; the producers' process takes 0.4 cores and each of nine ingest nodes 0.1. A heartbeat for each connection would remove most of it.
- Members that open their logs again need no permit, because they hold the windows open anyway.
