# A cycle deadlocked when its own log filled the journal

Cases: `cycle-deadlocks-at-full-journal`, `ordered-cycle-deadlocks`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A burst of 500 MB stopped a stateless cycle, and all producers, for good.

## Cause

A shard without credit read no input. That included the feedback log, which only this shard could free.

## Fix

A written log on a cycle is appended without credit, into the journal's reserve. Meanwhile its writer tells the standbys, and all three read only the feeds on the cycle, apart from input that a peer has already taken. A feedback feed with a backlog always goes first.

An ordered shard cannot choose its input, and its sequencer had cut a whole backlog ahead of any feedback. Its computed log now also uses the reserve. Replicas report each applied cut to the sequencers while that log has credit, and the sequencer lets at most 32 further chunks enter the cycle.

## Rejected, failed and left open

Priority for feedback is not enough by itself: a fast shard can fill the log that a slow one reads. A larger reserve only moves the deadlock. A cycle that multiplies its records beyond the reserve [now spills](full-disk-waits.md#a-cycle-that-multiplies-its-records).

## Cost

Two new messages in wire version 7. The slowest shard of an ordered stage on a cycle now paces all of them, and a stopped one stops them. A cycle can take half the reserve, 256 MiB, beyond `disk_budget`.

## Test

In `WorkerBackpressureTest`: `cycleDrainsABurstThatExceedsTheJournal` and `orderedCycleDrainsABurstThatExceedsTheJournal`.
