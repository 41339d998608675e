# Two standbys copied one checkpoint from each other forever

Found by the cluster simulation, seed 420003 at commit 3df3c29f.

**Symptom.** A shard with unordered output never drained. Both standbys restored from each other several times a second.

**Cause.** Both were at the limit of unmatched rows, at one position. The writer's checkpoint was ahead in one input log and behind in others, so they could not use it. Each accepted the other's checkpoint, which changed nothing, and each copy restarted the 30 s timeout that lifts the limit.

**Fix.** A replica at the limit of unmatched log rows refuses a checkpoint at its own position.

## The shard still stalled for 30 s

**Cause.** A standby may copy only a checkpoint that has reached its own. The writer had no credit, so it read no further input and took no further checkpoint.
The timeout then lifted the limit only until the standby emitted its next row.

**Fix.** A standby at the limit sends its peers a request of the output comparison. A waiting writer reads up to that frontier, and its next checkpoint is usable.
Unmatched rows of the log can now [go to disk](bug-opposite-join-order.md#a-restarted-writer), so their limit is lifted after 5 s without a checkpoint, and stays lifted until half the limit is left.

**Cost.** The writer spills the output of that further input.

**Limit.** If the writer's rows are in the spilled output of both standbys, they still need its checkpoint. With all requests for checkpoints dropped, a simulated burst had not ended after 2 minutes, before and after the fix.

**Test.** In `OppositeJoinOrderTest`, `writerTakesACheckpointWithTheFurtherInputOfStandbysAtTheLimit` and `standbyAtTheLimitContinuesWithoutAPeersCheckpoint`.
At commit 3df3c29f with the first fix, the seed fails, and it passes once the request is added. The request was delayed by 10 s there, to keep the seed's earlier events.
