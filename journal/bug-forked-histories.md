# Disks of another cluster or of an abandoned history were used

Cases: `foreign-controller-directory`, `old-controller-disk-after-restore`, `old-ingest-disk-after-restore`,
`restore-adopts-entries-of-abandoned-history`, `restore-accepts-commit-of-abandoned-cursor`, `restore-skips-events-behind-worker-checkpoints`. Independent, model-run tests of the operator's tools and of the logs found them. A
model-run review noticed that two error messages advised restoring only the controllers, which has the same effect.

## How it showed

One controller with such a disk founded the next group, and the two intact ones deleted their logs. An ingest node with such
a disk served events of the abandoned history in place of acknowledged ones. The status stayed healthy. A consumer that
outlived a restore committed its old offsets, and the sink deleted new records unread.

## Cause

Generations, epochs, offsets and metadata versions are counters, and a restored or new cluster issues them again. They served as
identities. The cluster id was compared only after the group had formed.

## Fix

- Every node writes its timeline and metadata version to `history-position` before its roles see a change. It syncs the file at once for a
  new timeline, and otherwise once a second. With the cluster id, that is the disk's `DiskIdentity`.
- Registration refuses a disk that the leader's history does not contain. It decides that only after a commit, so a deposed leader stops no node.
- A running node names its timeline in `Follow`. It gets no deltas of another history, and has the leader check it again.
- Waiting controllers publish their identity and a `HistorySummary` of their log. `FounderElection` ranks logs by the disks that they contain, and
  only then by position. No group forms until it contains all participants. A controller joins a running group only after its registration.
- The commit of a subscription names the position of its cursor, and the leader checks it in the same way.
- The manual has the steps of a backup and a restore, and no message advises a partial one.

## Failed attempts

The first version compared the histories at once, and only sent the refusal after a commit. The simulator passed, but on real processes two
healthy controllers stopped during an upload: a Ratis follower can apply a command before the leader's event loop does. `HistoryChecks` now compares
again after the commit (`DeploymentTest.aDiskThatHasSeenACommitBeforeTheLeaderIsAccepted`).

An independent, model-run test then found that a third controller ended with a `NullPointerException` when it watched the election of the last two
voters (`restarted-controller-crashes-in-founder-election`). Only participants are judged now (`FounderElectionTest`).

## Rejected

- A list of ancestor generations in each log. An uncommitted tail looks like a fork there, and released data has no such list. Positions are committed.
- Random epochs. They leave checkpoints and computed logs.
- Electing by a majority of equal positions. A commit may survive on one disk.
- Emptying a refused directory. A mistaken restore of the controllers would then destroy everything.

## Cost and limits

One 24-byte write for each metadata change and at most about one fsync a second on every node. A restarted controller registers before it joins.
If all controllers have lost committed metadata, which is outside the fault model, the other nodes now refuse to start.

A fork is not seen in a directory without a position, or more than 4,096 timelines back. For a copy of running nodes, it is seen only from the first
metadata change after the copy. A node that kept running serves its old entries until it reaches a restored controller.

## Tests

`AbandonedHistoryTest`, `CursorHistoryTest.commitOfACursorFromAfterABackupIsRefusedAndDeletesNothing`, and in `RatisRecoveryTest`: `aMoreAdvancedLogOfAnotherHistoryIsRefusedAndChangesNothing`,
`noGroupFormsFromTwoHistoriesAndAnEmptyDisk` and `aDiskThatNoLeaderHasAcceptedDoesNotJoinARunningGroup`.
