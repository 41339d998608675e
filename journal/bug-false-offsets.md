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

Not fixed: while too few replicas answer to determine the end, the writer's offset is still accepted, because otherwise its log would wait for an
absent node. A client that sends different entries to different replicas is not detected either; replicas would have to compare entries before serving them.
Both repeat on real processes: the first blocks the log and its source's windows, and the second stops all three replicas of the reading shard.

## Cost

A roll under a producer's credential pauses its acknowledgements for three commits of the controllers and two round trips to the replicas. Gateways, workers and administrators roll as before.

## Test

`FalseOffsetTest`

**Still open,** with an expected failure in `system-tests/known-bugs`: `false-roll-with-absent-replicas`, `replicas-accept-differing-entries`.
