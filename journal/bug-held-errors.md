# The errors of an open window could not spill

Cases: `held-errors-end-all-workers`. Found by independent, model-run tests of the engine and the workers.

## How it showed

3.5 million records of one hour divided by zero in an aggregate. All workers ran out of memory, also after a restart.

## Cause

A fold's errors wait for the close of their partition, so that replicas emit them in one order. They waited in a list in the heap.

## Fix

They wait in a `RowBuffer`, sorted by window, key and error, which is the order in which they were emitted before. A restore moves the lists of an earlier release there.

## Rejected, failed and left open

Emitting them at once would put arrival order into a computed log. The first version did not list the buffer's files for checkpoints; the test found that. Output that a custom fold emits before its close is still in lists. Those are now counted, and spill with idle windows.

## Cost

A new section in engine snapshot version 4.

## Test

`WindowStateLimitTest.errorsOfOneOpenWindowSpill`.
