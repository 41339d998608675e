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

**Failed fix.** The timeout first became 30 s outside backpressure. A live but stopped peer still let it pass (`arrival-checkpoint-confirms-own-row-after-30s`).

**Fix.** No timeout ends the wait. After 2 s, `OutputComparison` brings the replica and one peer to exactly the same frontier, without credit if need be, and compares
the sums of their row hashes beyond the log. Spill files carry their sums. So two replicas have computed every row of a checkpoint. The feared deadlock of replicas
at different frontiers does not occur, because reaching the union of two frontiers needs neither the log nor the peer.

**Rejected.** If copied rows never count, or such a checkpoint is not served, a deterministic shard hangs for good once the other original is lost.

**Wrong guess.** A pause without a timeout seemed harmless, since nothing commits without a peer. But a replica whose peers had stopped at poison records then never reached
one, and no record could be skipped. `PoisonRecordTest` found that.

**Side effect.** The changed messages shifted the simulator's random numbers, and `StateTransferTest.lagOfAReplicaThatCannotReplayStaysBounded` failed. It also failed for
4 of 14 seeds without the change: a replica without input waited for a lag of 4 s before it copied. It now waits for 2 s.

**Cost.** Input is retained while replicas cannot confirm each other. Under backpressure a checkpoint pauses the shard's other outputs for a comparison. A replica with spilled output and
no disk space cannot move to its peer's frontier, and waits for space. One changed message in wire version 7.

## Tests

In `MismatchTest`: `writerAppendsOnlyAsManyEqualRowsAsAPeerHasProduced`, `copiedCheckpointDoesNotConfirmTheRowsOfItsSource` and `unconfirmedRowsStayOutOfCheckpointsWhileAStoppedPeerIsLive`.
