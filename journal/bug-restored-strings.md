# Restored state was several times larger than the original

Cases: `restore-multiplies-strings`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A join with 1.8 million rows took 30% of the heap. After a restart, every worker ran out of memory while restoring it.

## Cause

Stored rows share the strings of their batch's dictionary. A restore created a string for each cell.

## Fix

The restore of a table shares equal strings, through a map of up to 65,536 of them that starts again when it is full. That covers joins, `top`, held output and string slots.

## Rejected, failed and left open

A dictionary in each list would need a new format, and would not help a million lists of two rows. Strings with far more than 65,536 distinct values are shared less than they may have been, and snapshots of release 0.1.0 are restored without sharing.

## Cost

One hash lookup for each restored string.

## Test

`StoredObjectTest.restoredStateSharesEqualStrings`.
