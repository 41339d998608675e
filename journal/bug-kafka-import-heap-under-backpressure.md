# `kafka import` exhausted its heap under backpressure

Case `kafka-import-exhausts-heap-under-backpressure`, from an independent model-run test. Release 0.4.0 has it too.

**Symptom.** With 192 partitions, paused workers and a heap of 512 MiB, the import exited with `OutOfMemoryError`.

**Cause.** The limit applied to one poll. Each partition without credit kept its polled records, its parsed slice, its read-ahead and the fetch in Kafka's consumer, and the next round polled as much again for the others.

**Fix.** All outstanding slices share a sixteenth of the heap. Half of that is divided equally, so a lagging partition can always send. A blocked partition keeps only its slice, and is polled again from there.
It is also unassigned for a moment, because Kafka's consumer keeps a paused partition's fetch even after a seek. A fetch is at most 1/32 of the heap, unless `fetch.max.bytes` is set.

**Rejected.** The client's memory limit: a blocked send ends no round, so the lagging partition is never polled.

**Cost.** Records behind a slice that takes over a second are fetched twice. A slice has at least one record, so the heap must hold one for each partition.

**Test.** `ImportSchedulerTest.blockedPartitionsHoldOnlyTheirSlicesAndContinueAfterThem`.
