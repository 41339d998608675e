# One step or chunk of an ARRIVAL stage had unbounded output

Cases: `large-step-deadlocks-arrival-log`, `join-fan-out-ends-all-workers`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A left join whose step emitted 350 MB stopped for good at a budget of 256 MiB, although its consumer kept up. 5,000 events of one key in a self-join ended all workers, again after every restart.

## Cause

A written log is truncated only behind a checkpoint, which cannot be taken within a step, and the step waited for that truncation. A chunk had the opposite problem: it could not wait, so all its pairs stayed in the heap.

## Fix

A stage with a join gets a chunk in slices whose size follows their output, and waits between them. If a log stalls for a second within a step or a chunk, the work goes on and its output is queued in spill files. The next checkpoint includes those, so the log can be truncated while they drain. A standby that catches up with the writer spills in the same way.

## Rejected, failed and left open

A checkpoint within a step would need a stored position for each phase of the engine. Adding the hashes of truncated rows to the last checkpoint takes memory for each row. Queued output needs neither, and covers every phase.

Not fixed: replicas that take the two sides of such a burst in opposite orders produce its pairs in transposed orders. The multiset difference between them is in memory, so a standby could still run out of it. Four runs with a backlog on both sides did not show that. A fix needs the writer's input order in its log, or a difference on disk.

## Cost

Stages with an inner or left join make more and smaller engine calls, and copy each chunk once more. Not measured. Checkpoint version 4 can have files named `output-`.

## Test

In `WorkerBackpressureTest`: `stepWhoseOutputExceedsTheJournalEnds` and `joinGetsABurstOfOneKeyInSlices`.
