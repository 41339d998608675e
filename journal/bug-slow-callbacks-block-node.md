# Slow callbacks blocked their node

**Found by** an independent model-run test. A component took 30 ms for each of 1,500 records. An unrelated source then got no acknowledgement for 46 s, and running workers were reported as `down`. Nothing was lost.

**Cause.** Slices ended by rows and bytes, never by time, so a whole chunk of callbacks was one task of the event loop. The same held for 1,024 closes and for 4,096 timers.

**Fix.** `SliceTimer` ends a slice after 20 ms, between two callbacks of any kind. The remaining rows wait at the head of `CallbackQueue`, with their record version, and `PartitionCloser` continues with the remaining partitions.
The clock is the event loop's, so simulations stay deterministic. It moves only the boundaries of chunks, on which no output depends.

**Rejected.** Sizing each part from the time of the previous one misses the first slow part after fast ones, which has 1,024 rows. A small fixed part would slow all fast components.

**Result.** On real processes, the slowest unrelated acknowledgement took 0.4 s.

**Cost.** One reading of the clock for eight fast callbacks; not measured.

**Remains.** After fast callbacks, up to eight slow ones run before the clock is read. These are not interrupted: the replay that undoes a failed callback, and the rows that a restore applies.

**Tests.** `SlowCallbackTest`. The engine's tests of custom components and the simulated tests of poison records were also run once with a timer that ends the slice after every callback.

## The timers of one record

An independent model-run test of that fix sent two records 25 hours apart to a component with a timer of 30 ms for each minute. The second record fired all of them without yielding, and an unrelated source had no acknowledgement for 47 s.

The slice now also ends between those timers. The record then counts as not applied, and fires the remaining ones when it is applied again, before any other row. Its partition's timer is the only progress to keep.

`SlowCallbackTest.workersStayLiveWhileOneRecordFiresManyTimers` failed without the fix. The engine's tests of timers also passed once with a slice for each callback.

## Slow callbacks counted as a stall

A lead of that test: `consume` exited with 3 while callbacks were slow. The simulator confirmed it for the modes ARRIVAL and ORDER, where no offset advances until a chunk or a cut is complete, and only the slices of a step were reported.

A replica now also counts each incomplete slice of queued rows, which the alarm of a stalled shard sees too. `BacklogCheck` accepts those slices while the replicas take no further input.
Accepting them only before the required offsets failed in the mode ORDER, whose offsets advance before the callbacks run. Accepting all would hide replicas that read on and can commit nothing.

`SlowCallbackTest.slowCallbacksCountAsProgress` failed without the fix.
