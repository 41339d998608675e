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

## A directory without any position

Case: `abandoned-disk-without-position-is-accepted`. A directory that had lost both copies passed like one of release 0.2.0 or earlier.

**Wrong guess: it cannot be refused,** because a power loss after the first registration leaves the same files. The order of the writes removes that state: a disk now gets its cluster id only once the copy of its position is durable.

**Fix.** The leader refuses a directory with a cluster id and no position, unless its node has registered only with releases that had no feature levels. Such a node stores its position between the two calls of its registration,
so a crash during an upgrade cannot leave it refused. Until the first call has succeeded, it stores none; otherwise its second start would pass.

**Failed attempt.** The first version waited for the metadata to name that position, but a node follows the metadata only after its registration. No node of 0.1.0 or 0.2.0 joined in `ReleasedDataTest`. The first reply now has the position.

**Rejected.** A third copy only moves the case. A flag in the node's record would be encoded at level 4 in the first registrations, and so be lost.

**Cost.** The cluster's own directory is refused too if it loses both copies, or if it is of 0.4.0, which wrote one, and that is damaged before its first start with this release (`damaged-released-position-stops-node`). It keeps its data, and the error names both remedies.

**Tests.** `AbandonedHistoryTest.aDiskThatHasLostBothCopiesOfItsPositionIsRefusedAtEachStart`, `aNewDiskIsAcceptedAfterAPowerLossAtAnyTimeOfItsFirstRegistration`, and `ReleasedDataTest` for the upgrades.

## Still open

| Case | Why |
|---|---|
| A cursor that precedes all timelines | No registry of cursors bounds their age. Refusing them would end valid consumers |
| A directory without a position, at its node's first start after an upgrade from 0.3.0 or earlier | Neither it nor the controllers have anything that tells the histories apart, and it must open |
| A damaged position of a history that has had no new leader since the backup | The second copy changes only with the timeline. A backup of stopped nodes always has a new one after it |
| A node that kept running serves old entries until it reaches a restored controller | It cannot tell a restore from an outage of the controllers, during which it must serve |
