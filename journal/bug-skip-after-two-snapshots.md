# A delivered record can be skipped after two workers return from snapshots (open)

A known limit of the [input frontier](input-frontier.md), now reproduced in the simulator for sealed and ordered shards.

**Symptom.** One replica is down. The other two deliver a record, and then both return to snapshots that their last processes took before it. If the record now fails, `skip-record` is accepted.

**Cause.** Only the two voters store that the record was delivered. Their disks equal those of workers that crashed at the time of the snapshots, before the record arrived.
If the voters fail before their next report, the controllers' state is the same in both histories too. So no rule on that state can refuse the first skip and accept the second.

**Tried.** Requiring two recovered peers after every restart, in `ComputedLog.getPeerStoredOffset`. It refused the skip in both reproductions. Of the 30 cases of `ReplacedReplicaSkipTest` it failed the three of
`recordThatArrivedDuringAnOutageOfAllWorkersCanBeSkipped`: an ordinary outage would take away the skip, to guard against the loss of two of three copies. It was withdrawn.

**Narrowed.** Each heartbeat now names the metadata version that is durable in the node's `history-position`. The leader stores the last one when the node falls silent or stops, which takes no further commit.
A start whose disk has an earlier version `hasOldDisk`, and its votes count as lost. So a snapshot is detected if the metadata changed after it, as at each seal step or truncation, and the process then ran for about another second.

| Rejected | Why |
|---|---|
| The reported version instead of the synced one | A power loss would look like an old disk on every worker, and take away the skip |
| Clearing `previousIncarnation` | An ingest node's vote memory rests on it too |
| Storing the outputs' committed ends | A periodic commit that grows with the shards, and the same gap before the last one |
| Storing each vote before it counts | It would close the gap, but ordered output would wait for the controllers, against promise 6 |

**What remains.** Snapshots that no reported change has followed, and a leader that fails before it has found the workers silent.

**Cost.** A version in each heartbeat, and two fields in a node's record. After one worker has returned on a snapshot, a skip needs both others to have recovered, as after an empty disk.

**Test.** `ReplacedReplicaSkipTest.knownBugSkipIsAcceptedAfterSnapshotsOfBothVotersLastProcesses` expects the remaining failure. The five cases of `deliveredRecordCannotBeSkippedAfterSnapshotsThatPrecedeTheVotersReports` failed without the report.
