# A producer's false offset stopped all ingest nodes

Cases: `invalid-roll-offset`. Found by an independent, model-run test of the logs; a model-run review added the committed offset and the state.

## How it showed

A roll at offset 2^62 under one producer's credential made all three ingest nodes spin, also after a restart.

## Cause

The leader recorded the end and the state that a roll named, and replicas took an append's committed offset on trust. `findClosedGap` then
walked the missing offsets. A small lie did harm too: steps and cuts awaited entries that do not exist, and recovery reported a data loss.

## Fix

- The leader answers a roll under a producer's credential with a recovery, so the replicas determine the end and the state. An upper bound on the
  offset, the first idea, would have left small lies and the state.
- Such a writer's committed offset counts only up to a replica's tail. Beyond it, the replica just asks its peers.
- The search for gaps no longer walks beyond the journal's end.

The review also noted that no node checks `max_seal_lead`. That grants nothing: every member may seal all times.

At first the writer's offset was still accepted while too few replicas answered, so that its log would not wait for an absent node. A false one
then blocked the log and its source (`false-roll-with-absent-replicas`). The offset now only permits a recovery from any two replicas, of which one must
reach it; they determine the end and the state. [Different entries on different replicas](bug-differing-entries.md) needed a fix of their own.

## Cost

A roll under a producer's credential pauses its acknowledgements for three commits of the controllers and two round trips to the replicas. Gateways, workers and administrators roll as before.
Such a roll waits until two of its former replicas answer.

## Test

`FalseOffsetTest`, and `IGNORE_CLAIMED_END` in `written_log.pml`.
