# Backpressure exhausted the heap of a client with many producers

Case: backpressure-exhausts-client-heap, from an independent model-run test: 120 producers buffered 8.5M events in a heap of 1 GiB.

The only limit was a count of events for each producer.

A send now reserves its bytes in the client's `BufferMemory`, a quarter of the heap, and blocks while that is full. Half of it is only for producers without unacknowledged events,
so that a stalled source slows the others but does not stop them. Seals need no reservation, because they are what relieves backpressure.

The first version also limited `kafka import`, whose sends must not block (case `kafka-import-exits-under-backpressure`: 48 partitions in 512 MiB ended with `BUFFER_FULL` after 2 minutes).
Its slices already bound each partition, so its producers are exempt (`withoutMemoryLimit`).

Cost: one further lock for each batch, or for 8 KiB of single sends. A send that waits for the memory of other producers polls every 10 ms. The throughput was not measured.

The test is `RequestBufferTest.producersOfAClientShareItsMemory`.
