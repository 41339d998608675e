# A checkpoint copied a large partition four times

Cases: `large-partition-checkpoint-exceeds-heap`. Found by independent, model-run tests of the engine and the workers.

## How it showed

One key of a join held a quarter of the heap. All workers ran out of memory in their first checkpoint, after every start.

## Cause

A block could end only between partitions, and was assembled in memory.

## Fix

An object's encoding leaves in fragments of 1 MiB while its codec runs. The block that follows names them. This also works for custom objects.

## Rejected, failed and left open

Dividing a list of rows among blocks would help only built-ins. A restore still holds the fragments of one object beside the object itself, and one object is still written in one slice.

## Cost

Engine snapshot version 4.

## Test

`StoredObjectTest.largeObjectsAreWrittenInSmallBlocks`.
