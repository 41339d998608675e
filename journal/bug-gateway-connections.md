# Many connections ended a gateway, and stalled uploads blocked other producers

**Found by** model-run reviews of [the admission of requests](bug-lookup-memory.md), and the last case by an independent model-run test. Each was reproduced on real processes.

| Input | Result | Cause |
|---|---|---|
| 440 idle connections that had each sent a cursor of 300 KB, 256 MiB | `OutOfMemoryError` | A connection kept its decoder's buffer and its last request. Even a plain idle one takes 32 KB, and nothing bounded the sum |
| 450 uploads that stall, 512 MiB | 503 for a complete body of 65 KB | Each took 200 KB of the pool of all events as soon as its head had arrived |
| 20 chunked uploads that stall after 80 KB, 512 MiB | No answer to a body of 220 KB within 120 s | Each reserved 16 MiB in turn, and then had 30 s |

**Fix.**

- `ConnectionMemory` counts what connections hold outside the gateway's pools: a fixed size, heads, queued input and small responses. Beyond a quarter of the heap it closes those that have waited longest for their clients, if for more than a second, and otherwise the one that grows. It serves every node's HTTP port.
- The first 64 KiB of bodies have an eighth of the heap, with the same eviction. A body that still does not fit is discarded as it arrives, and gets 503.
- A request is admitted after that chunk, with the size of its buffer. Events of more than one chunk have a pool of their own.
- `UploadMemory` lets a buffer double as its body arrives. If that pool is full, a body also queues for its greatest length in a second one, so partial buffers cannot deadlock.

**What failed.** With the first chunks in the connections' pool, `test_waiting_requests_of_many_connections_fit_the_gateway` lost connections instead of getting 503, in one run on an overloaded machine. By reading, the I/O threads run ahead of the handlers, so a burst of bodies evicted idle connections.

| Rejected | Why |
|---|---|
| A maximum count of connections | One takes from 6 KB to 1 MB |
| Refusing only new connections | Stalled ones would lock out the others, and the health probes |
| A shorter timeout for stalled uploads | The delay still grows with their number, and slow links fail |
| One pool of growing buffers, which the oldest may exceed | Under load, partial buffers fill it and bodies are received one at a time |

**Costs.** For each GiB of heap, a node holds about 8,000 connections, and admits 4,000 small event requests or lookups instead of 16,000 and 8,000. A large body is copied about once more.

**Remains.** Stalled uploads delay large ones by 30 s for each 1/32 of the heap that they have sent (`GatewayLimitsTest.knownBugStalledUploadsThatHaveFilledTheirMemoryDelayALargeBody`). The headers of a pipelined request that arrive together with its predecessor are counted only once they are complete.

**Tests.** `HttpServerTest`, and the tests of stalled uploads, long request lines and concurrent bodies in `GatewayLimitsTest`.
