# New replicas waited for lost predecessors although a peer had a checkpoint

**Found by** the simulator (`--archive`, seed 8100116 at commit 0851d90f): the drain failed after all faults had healed.

**Cause.** A successor without a checkpoint inherits from its predecessors' final checkpoints while the handover is pending, and copied a peer only after its end.
The handover ends when two replicas of every successor report a checkpoint. A restore point can hold a pending handover, but holds only the successors' checkpoints. In the seed, leader
changes delayed the end of the handover until one replica had been moved and another had lost its disk. These two then waited for checkpoints that no node had, and the controllers waited for them.
Without a restore, the same follows if all copies of a final checkpoint are lost.

**Fix.** If a final checkpoint has had no source for about 2 s, the inheriting replica also downloads a peer's checkpoint, and uses whichever arrives first.

Two alternatives were rejected by reading. Switching to the peer for good deadlocks if no peer has a checkpoint and the predecessors were only unreachable. Always running both downloads doubles the traffic of every large handover.

**Cost.** A replica whose predecessors return may have downloaded part of a peer's checkpoint in vain.

**Test.** `ReshardingTest.successorsCopyAPeerIfNoPredecessorOffersItsCheckpoint`, for a resharding and a replacement.
