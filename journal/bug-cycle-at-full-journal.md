# A cycle deadlocked when its own log filled the journal

Cases: `cycle-deadlocks-at-full-journal`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A burst of 500 MB stopped a stateless cycle, and all producers, for good.

## Cause

A shard without credit read no input. That included the feedback log, which only this shard could free.

## Fix

A written log on a cycle is appended without credit, into the journal's reserve. Meanwhile its writer tells the standbys, and all three read only the feeds on the cycle, apart from input that a peer has already taken. A feedback feed with a backlog always goes first.

## Rejected, failed and left open

Priority for feedback is not enough by itself: a fast shard can fill the log that a slow one reads. A larger reserve only moves the deadlock. Not fixed: a cycle through an ordered stage, whose sequencer cuts outside input without knowing of the journal, and a cycle that multiplies its records beyond the reserve.

## Cost

A new message in wire version 7. A cycle can take half the reserve, 256 MiB, beyond `disk_budget`.

## Test

`WorkerBackpressureTest.cycleDrainsABurstThatExceedsTheJournal`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `ordered-cycle-deadlocks`.
