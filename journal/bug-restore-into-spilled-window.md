# An upgrade corrupted the rows of a large interval join

Case: `upgrade-corrupts-spilled-interval-join`. Found by an independent, model-run test of the spilling of windows, which caused it. No release had it.

## How it showed

The previous release held 1,500,000 left rows of an interval join. After the upgrade, 150,000 matching right rows gave 147,807 pairs, and the status was healthy.

## Cause

A block of the previous release has rows of several buckets, and its restore loads those that have spilled meanwhile. The load decoded into the same thread-local arena as the restore, and overwrote the block's keys and words before they were stored.

## Fix

Loads of spilled windows have their own arena. A spilled block has one window, so a load causes no further load.

## Cost

The arrays of one more block for each thread that loads a window.

## Test

`SpilledWindowRestoreTest`.
