# Two standbys copied one checkpoint from each other forever

Found by the cluster simulation, seed 420003 at commit 3df3c29f.

**Symptom.** A shard with unordered output never drained. Both standbys restored from each other several times a second.

**Cause.** Both were at the limit of unmatched rows, at one position. The writer's checkpoint was ahead in one input log and behind in others, so they could not use it. Each accepted the other's checkpoint, which changed nothing, and each copy restarted the 30 s timeout that lifts the limit.

**Fix.** A replica at the limit of unmatched log rows refuses a checkpoint at its own position.

**Open.** The shard still stalls until that timeout. The seed then drains after 33 s, which exceeds the simulation's limit of 30 s. Lifting the limit earlier was not tried: it bounds the memory of unmatched rows.

**Test.** None in the suites. The seed was replayed at that commit, with the fix enabled once the loop had begun and a longer drain timeout.
