# Rows with one timestamp were released as one slice

Cases: `equal-timestamps-end-all-workers`, `shared-sort-ties-exhaust-heaps`. Found by independent, model-run tests of the engine and the workers.

## How it showed

Three million spilled rows with the same date ended all workers at their seal, and after every restart.

## Cause

Runs were merged by the timestamp alone, and a slice took all rows that tied on it.

## Fix

Runs are sorted and merged by the whole order. Rows that tie in that are equal for their reader, so a slice may end between them. Spill files already had this order.

Components that share a sort break ties by different fields, so the first fix left their ties in one slice. `TieSorter` now passes a tie that spans slices through one spilling buffer for each component.

## Rejected, failed and left open

Cutting ties of the timestamp at a row count would make the order depend on spills. Giving each component its own sort would multiply the work for all rows.

## Cost

A batch that does not go through lanes is sorted by all keys on arrival. A long tie of a shared sort is stored once more for each component. Not measured.

## Test

In `RowBufferTest`: `releasesRowsOfOneTimestampInSmallSlices`, and `reportsTiesThatContinueInTheNextSlice`, which replaces a test that required one slice for a tie. `SharedSortTieTest` checks the order.
