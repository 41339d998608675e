# A disk from before the retained timelines was accepted unchecked

Found by a model-run review of the limits of [forked histories](bug-forked-histories.md).

**Symptom.** After 4,096 further leaders, the controllers accepted any directory of their cluster, also one of a history that a restore had abandoned.

**Cause.** Each leader deleted the oldest timeline, and a position before all retained ones counted as contained.

**Fix.** Timelines are deleted only after a leader has led for a minute, and while every node is live or has departed. So the latest disk of an absent node can always be checked, and a disk that precedes all timelines is refused.

**Rejected.** Refusing alone would reject the intact disks of nodes that were down during a storm of elections, which may hold the last copies.

**Cost.** One small record for each leader while a node is down. An own copy of a disk that is over 4,096 leaders old is refused, and must be emptied.

**Test.** `TimelineRetentionTest`.

## A damaged position counted as absent

One flipped bit in `history-position` let the disk of an abandoned history pass. The name of an empty file now repeats the first position of each timeline, which costs one rename and one sync for each leader.
A second copy inside the file would not survive its truncation or deletion. Test: `AbandonedHistoryTest.aDiskWithADamagedPositionIsRefusedOnlyIfItIsFromAfterTheBackup`.

## Still open

| Case | Why |
|---|---|
| A cursor that precedes all timelines | No registry of cursors bounds their age. Refusing them would end valid consumers |
| A directory without a position | Nothing on it tells the histories apart. It is that of an early release, which must open, or it has lost both copies (`abandoned-disk-without-position-is-accepted`). Refusing it would stop all nodes after a power loss that follows their first registration, and emptying it would then lose their data |
| A damaged position of a history that has had no new leader since the backup | The second copy changes only with the timeline. A backup of stopped nodes always has a new one after it |
| A node that kept running serves old entries until it reaches a restored controller | It cannot tell a restore from an outage of the controllers, during which it must serve |
