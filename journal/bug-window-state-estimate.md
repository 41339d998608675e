# Window state was counted by objects, not by bytes

Cases: `interval-join-ignores-memory-limit`, `join-rows-not-counted-as-window-state`, `long-string-keys-exhaust-worker-heaps`, `small-windows-exhaust-worker-heaps`. Found by independent, model-run tests of the engine and the workers.

## How it showed

While one producer did not seal, all workers ran out of memory instead of leaving the input in the logs.

## Cause

Every list of rows, long key and custom object counted as 64 bytes. The tables of an interval join, the fixed cost of a window and its cache of dense keys did not count at all.

## Fix

Tables count the bytes of lists, strings and arrays as they change, the caches, and 640 bytes for each window. Custom objects can change in place, so they count as twice the mean of a continuous random sample of their encodings. A side of an interval join counts if seals free it.

## Rejected, failed and left open

Measuring the heap would make simulations unrepeatable, and cannot tell open windows from other state. A custom object whose heap is many times its encoding is still underestimated.

## Cost

Storing an object reads the size of the one that it replaces. A custom codec in a windowed component is also called outside checkpoints, for about 4 bytes of encoding for each row.

## Test

`StoredObjectTest.estimateFollowsTheBytesOfObjects`, `WindowStateLimitTest.rowsOfAnIntervalJoinAreWindowState` and `windowOfOnePartitionCountsWithItsOverhead`.

## The strings of `top`

A row counted only its share of a string that several rows of its batch had. `top` then discarded the other rows, so 100 rows with one string counted a hundredth of it.
A list now counts its strings in full when it is cut (`WindowStateLimitTest.topCountsAStringThatItsDiscardedRowsShared`). A string that many groups share is overestimated.

A review suspected the same of a sliding `count(distinct)`. By the code, its table of values counts like any other; that was not measured.
