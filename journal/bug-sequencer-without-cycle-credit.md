# A cycle stopped if its sequencer was cut off from two workers

Found by an independent, model-run test of an [earlier fix](bug-partitioned-sequencer.md). Case: `cycle-sequencer-without-credit-is-not-replaced`.

**Symptom.** The output of a cycle stopped until the links returned, although the standby reached every node.

**Cause.** The sequencer admits 32 chunks and then needs credit from two replicas of each shard. Its input logs answered, so it kept sending heartbeats.

**Fix.** The input check also fails while the window is full and fewer than two replicas of a shard send credit although more are live.
A replica under backpressure repeats its last credit instead of sending none, so it does not count as unreachable.

**Cost.** While the window is full and two replicas of a shard have stopped on live nodes, the stage changes its sequencer about every 10 s.

**Test.** `CycleWindowTest`.
