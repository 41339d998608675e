# The first step between two real feature levels

The fixes of restores and of the drain check were written while 0.4.0 was unreleased, and changed five records of level 4 in place. After the release, `FormatTest` with the golden files of
125aedde showed all five.

| Change | At level 4 |
|---|---|
| `ShardStatus.isDeferringInput`, `stepSliceCount`, `ReportFullJournal.disk` | Left out. They only refine a wait or a message, so the behaviour is that of 0.4.0 |
| `PendingResend` had lost a component | It has it again |
| `OpenedSegment.isResendDue` | A nullable `isAtRestoredPosition`. Null means the rule of 0.4.0 |
| `RestoredPosition`, `ArchiveRestore.restoreMillis` | Never needed; see below |

## A restore raises the level to 5

Without `RestoredPosition`, a restored cluster does not tell a producer that joined after the restore point to resend, which loses acknowledged events.

| Option | Result |
|---|---|
| Keep the level of the restore point, and the loss until `--finish` | The archives of 0.4.0 are the ones that exist, so the fix would miss every first restore |
| Keep the level, and admit no unknown name until `--finish` | Safe, but a stop of new producers in the middle of a disaster recovery |
| **Restore at level 5 at least** | Chosen. Its cost is that nodes and Java clients of 0.4.0 cannot join that cluster. Who needs them restores with 0.4.0 |

A first version stored positions for every restored cluster at level 5. A cluster that 0.4.0 had restored long ago would then have told each tokenless producer to resend at its next opening.
So positions belong only to a restore that has stored its time.

## A full stop from 0.3.0 reaches the highest level

The switch of corrected rules waits for the highest level. With one level, that was always true. With two, an upgrade from 0.3.0 would hold its sources until `--finish`, although no node can go
back to 0.3.0. The stored level cannot tell this case: it is 0 also in a cluster that 0.4.0 has upgraded. The nodes' records can, because they name a release only from 0.4.0 on.
The first registration in a cluster without such a record raises the level, as in a new cluster.

A source that 0.4.0 already holds stays held at level 4, where no switch runs. An independent test noticed that the status then lost the problem `outdated_rules`. It now names `--finish` (`EarlierHoldTest`).
Raising the level by itself there was rejected, because it would lock out old clients unasked.

## A test that needed a fast machine

CI failed `RollingUpgradeTest.nodesGoBackAfterRestoreWithNextRelease`. The test removed both producers of a source and left a window open. After 30 s that is rightly a problem of the status, so
`cluster status --wait` succeeded only if three restarts took less. The test now seals that window. Its assertions are unchanged.

## Two tests that the new level changed

`DataDirectoryTest` used the directory version 7 as one of a later release. It now uses 8.

`OppositeJoinOrderTest.restartedWriterKeepsTheUnmatchedRowsOfTheLogOnDisk` required that each restarted worker spills for one of two orders of sending. That was luck of the schedule: the writer's checkpoint
held one side of the burst once a deployment took one more call. The test now causes that checkpoint earlier, and withholds the first side after the restart. So every worker must spill for both orders.
A first attempt dropped the polls that open that side's streams, which also withheld the other side.

## What the fixes of 0.5.0 cost

`sealflow bench` at 2M events/s on 32 cores, alternating between 125aedde and 7e49820e. All 22 runs were verified and sustained.

| Workload | Runs of each | Server cores of 0.4.0: median (range) | Of 7e49820e |
|---|---|---|---|
| `main`, 30 s | 3 | 1.67 (1.66 to 1.87) | 1.73 (1.55 to 1.75) |
| `pivara`, 35 s | 8 | 9.30 (8.90 to 10.74) | 9.67 (8.88 to 10.21) |

The first three runs of `pivara` suggested 6.7% more, and the next five 1.7% less. The means of all eight are 9.57 and 9.55. The noise can hide a change of 5 to 10%.
The host delayed the `main` runs of 0.4.0 more, which may favor the later commit. The p99 latencies overlap too.
