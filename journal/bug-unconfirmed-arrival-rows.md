# Unordered outputs delivered rows that one replica had computed

Cases: `arrival-delivers-unconfirmed-copies`, `arrival-checkpoint-confirms-own-row`, from an independent, model-run test of the workers. Both need
a component that is not deterministic, whose differing output must never be delivered.

## Equal rows

A writer that emitted five equal payouts delivered all five, although its peers had emitted one.

**Cause.** The writer kept a set of confirmed hashes, so one confirmation covered any number of copies.

**Fix.** Confirmations form a numbered stream, which starts with the standby's whole difference from the log at some offset. For each peer the writer counts the copies
that it has produced beyond the log. A lost or overtaken message only lowers a count, and a stalled writer asks for a new stream. Simply counting the old
messages would not do: they are repeated, and two peers confirm the same copy.

**Cost.** A standby also confirms rows that are already in the log, the writer updates a counter for each peer and row, and every replica keeps the hashes of the last second. The throughput was not measured again.

## A copied checkpoint

While its peers were down, a replica checkpointed a row that nobody had confirmed. A peer returned with an empty disk, copied it, and confirmed it.

**Cause.** A checkpoint waited only 2 s for its rows, because under backpressure the log needs the checkpoint first.

**Fix.** That timeout now applies only under backpressure, which the writer announces. Otherwise a replica without a live peer waits without a limit, and with one for 30 s, in
which a rebuilt peer copies the earlier checkpoint and computes the row itself.

**Still open.** Under backpressure, or after a live peer has not reached the row for 30 s, a checkpoint can still pass on an unconfirmed row. Three
complete fixes were considered and not built. If copied rows never count, or such a checkpoint is not served, a deterministic shard hangs for good once the other original is
lost, because the input is truncated. If peers must verify the rows first, replicas whose spilled output keeps them at different frontiers deadlock.

**Cost.** Input is retained longer while replicas cannot confirm each other.

## Tests

In `MismatchTest`: `writerAppendsOnlyAsManyEqualRowsAsAPeerHasProduced` and `copiedCheckpointDoesNotConfirmTheRowsOfItsSource`.

**Still open,** with an expected failure in `system-tests/known-bugs`: `arrival-checkpoint-confirms-own-row-after-30s`.
