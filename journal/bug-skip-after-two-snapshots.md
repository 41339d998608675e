# A delivered record can be skipped after two workers return from snapshots (open)

A known limit of the [input frontier](input-frontier.md), now reproduced in the simulator for sealed and ordered shards.

**Symptom.** One replica is down. The other two deliver a record, and then both return to snapshots that their last processes took before it. If the record now fails, `skip-record` is accepted.

**Cause.** Only the two voters store that the record was delivered. Their disks equal those of workers that crashed at the time of the snapshots, before the record arrived.
If the voters fail before their next report, the controllers' state is the same in both histories too. So no rule on that state can refuse the first skip and accept the second.

**Tried.** Requiring two recovered peers after every restart, in `ComputedLog.getPeerStoredOffset`. It refused the skip in both reproductions. Of the 30 cases of `ReplacedReplicaSkipTest` it failed the three of
`recordThatArrivedDuringAnOutageOfAllWorkersCanBeSkipped`: an ordinary outage would take away the skip, to guard against the loss of two of three copies. It was withdrawn.

**Not tried.** Storing the last step or cut at which the leader heard a worker would detect most such snapshots, but not those of voters that fail before they report.

**Test.** `ReplacedReplicaSkipTest.knownBugSkipIsAcceptedAfterSnapshotsOfBothVotersLastProcesses` expects the failure.
