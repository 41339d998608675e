# Valid requests exhausted the gateway's heap

Cases: sparse-request-exhausts-gateway-heap and concurrent-reads-exhaust-gateway-heap, from independent, model-run tests of the
clients.

One body of 1.3 MB for 601 fields, or 64 reads of a backlog, ended a node with 512 MiB. The limits counted requests and body bytes,
but not decoded values, seal keys or read-ahead.

Bodies, decoded requests and reads now each reserve from a `MemoryPool`. `EventsBody` keeps at most 16 MiB of decoded records, and
otherwise parses the body a second time while it sends. Batches and the parallel parser's blocks are bounded by their decoded size,
which also covers `produce`.

One pool for everything was not chosen: events that wait for credit would block the seals that free it, and waiting reads would
block writes. For the same reason small requests reserve nothing, and a read without records gives its memory to waiting ones.

Large requests and reads now queue on a small heap, and a read of an unreachable sink delays others until its timeout. The tests are
`GatewayLimitsTest.savesSparseRecordsThatExceedTheHeapWhenDecoded` and `servesConcurrentReadsOfABacklogBesideWaitingReads`.
