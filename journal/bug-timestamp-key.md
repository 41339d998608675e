# A key with the event time exhausted all workers' heaps

Cases: `timestamp-key-backfill-ends-all-workers`, `timestamp-key-ignores-memory-limit`. Found by an independent, model-run test of the core.

## How it showed

1,080,000 events, 10 ms apart, went through a `deduplicate` by `[event_id, event_time]`, with one seal at the end. All three workers of 384 MiB exited with `OutOfMemoryError`, also after a restart. So they did with a `distinct` of such a key, while one producer did not seal.

## Cause

Every sealed time field of a key is a window field. So each distinct millisecond had a `WindowTable`, whose 640 bytes cannot spill. One step, or one release of `WindowSortingEngine`, creates any number of windows, and both rely on spilling to stay within the heap.

## Fix

If a window field is finer than a minute, `WindowIndex` coalesces adjacent values into one table, whose slots also hold the window fields. Such a range spills like any window. The number of ranges follows the number of partitions, for any spacing and order of the times.

Ranges depend on the order of arrival, so they must not show in the output. A close sorts a range by its window fields first, and ends a chunk at each new value. It thus makes the calls that separate windows would make, and deployments of earlier releases reproduce their output. Stored blocks already had all key columns in each row, so no format changes.

## Rejected and left open

Buckets of a fixed length only move the limit: events that are one bucket apart again cost a table each. Ranges without a span limit would let one far timestamp draw all later rows into one table, which every step then scans. A wait for memory within a release would leave a shard unable to take the step that frees it.

Windows of a minute or more, the panes of a sliding aggregate and the buckets of an interval join still keep 640 bytes each. That is 336 MB for a year of open one-minute windows, or for six days of one-second panes.

## Cost

Each partition of a short window has one more word for each window field. A single integer key beside such a window is hashed instead of indexing an array. A step that closes part of a range scans it, without an index of seal keys. None of this was measured.

## Test

`CoalescedWindowsTest`. `WindowStateLimitTest.windowOfOnePartitionCountsWithItsOverhead` now uses windows of an hour, because timestamps no longer have that overhead.

`open-windows-exhaust-heap` reproduces the remaining cost of longer windows, and is expected to fail.

## A regression

A range that sparse events had created [could fill without limit](bug-sparse-times.md). Such a range is now split.
