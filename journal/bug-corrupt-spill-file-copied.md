# A checkpoint vouched for a corrupt spill file

Found by seed 94 of `ReplacementSimulationTest`, after other changes had shifted its timing.

## How it showed

One worker's spill file was damaged just before a replacement. A second worker, which had been cut off, copied that worker's final
checkpoint. Both failed to restore it, and waited for a checkpoint of the third replica, which could commit nothing alone.

## Cause

A checkpoint computed the checksum of a spill file by reading it, so the checksum included the damage and the download passed its verification.

## Fix

`SpillDirectory` computes the checksum while the file is written. A download of a damaged file now fails, and turns to the other peer.

## Rejected

Discarding the predecessors' checkpoints after a failed restore would also delete intact copies.

## Cost

One more checksum of the spilled bytes.

## Test

That seed failed without the fix. `SpillDirectoryTest` checks the checksum directly.
