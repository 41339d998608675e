# Rows with one timestamp were released as one slice

Cases: `equal-timestamps-end-all-workers`. Found by independent, model-run tests of the engine and the workers.

## How it showed

Three million spilled rows with the same date ended all workers at their seal, and after every restart.

## Cause

Runs were merged by the timestamp alone, and a slice took all rows that tied on it.

## Fix

Runs are sorted and merged by the whole order. Rows that tie in that are equal for their reader, so a slice may end between them. Spill files already had this order.

## Rejected, failed and left open

Cutting ties of the timestamp at a row count would make the order depend on spills. Components that share a sort break ties by different fields, so there, rows with equal `order_by` values and an equal common key are still one slice.

## Cost

A batch that does not go through lanes is sorted by all keys on arrival. Not measured.

## Test

`RowBufferTest.releasesRowsOfOneTimestampInSmallSlices`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `shared-sort-ties-exhaust-heaps`.
