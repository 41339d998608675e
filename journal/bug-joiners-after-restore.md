# A window closed before a joiner could resend

Found by an independent model-run test, `restore-closes-window-without-joiner`. A producer had joined after the restore point. After the restore the older member repeated its seal, and the joiner, two seconds later, got `WINDOW_SEALED`.

**Cause.** The restored cluster cannot know the joiner's name, and nothing else delayed a step.

| Option | Result |
|---|---|
| Wait one timeout after the restore | It has passed when the operator starts the producers minutes later |
| Wait until a timeout after the last member has resent | A restore without producers would never close what the point had already sealed |
| Wait after the first opening of every name | Short sessions with new names would hold the windows for good |
| **Wait after the restore, after the source's first opening, and after each member's** | Chosen. `JoinerDelay` is stored with the opening, so a change of leader only extends it |

**Wrong guess: holding the steps is enough.** The simulated test passed, and the case still failed. A joining lease gets a floor at what the others have sealed, and the test's source had no timeout, so no floor.
There is now no floor while a delay or a resend is pending.

**Cost.** Windows close 10 to 25 s after the last member has opened again. A first version waited up to a minute without a word in the status, and an independent test saw `consume` give up after its 30 s.
The status and `explain` now name the wait. A joiner that comes later than that is still refused, with an error.

**Test.** `JoinerAfterRestoreTest`, whose eight combinations failed before. `AutoSealAfterRestoreTest` and `RestoredPipelineTest` had assumed that a step follows within 5 and 2 s, and now wait for it.

## An opening whose join the restore had lost never ended

Found by the simulator (`--archive`, seed 22 at 8cfbd843). A producer joined just before the disks were lost, and then asked the restored cluster to open a log that had no producer there.
With a `producer` credential the leader took itself for outdated and answered `UNAVAILABLE`, until the opening timed out. An opening now passes the check for lost sessions, as a roll does, and the client joins again.
The test is `JoinerAfterRestoreTest.openingWhoseJoinTheRestoreHasLostJoinsAgain`.

## A joiner that resends after the delay: no fix

In `late-joiner-refused-after-restore`, the archive is unreachable from the restore point on.

1. In run A nobody joins. After the restore the only member resends and seals a window W. Promise 38 requires that W is delivered at some time T.
2. In run B a producer joins after the point, and its event of W is acknowledged. After the restore it starts later than T.

All disks are lost, and both archives have the same bytes. So the restored cluster gets the same input in both runs up to T, delivers W in B too, and must then refuse the event.

| Design | Why not |
|---|---|
| Store each join in the archive before its first acknowledgement | It is the only way to store the missing fact. While the archive is unreachable no new name could send, although the manual promises that ingest continues; the reproduction's joiner is such a name. Each short session would also wait for an upload |
| The same, but give up after a timeout | It covers a joiner of the last 4 s before the loss if the archive was reachable, and not this case. Not built |
| Close nothing until an operator confirms that all have resent | The documented restore of 0.4.0 would never close a window |

The joiner gets `WINDOW_SEALED`, and still has its event. Starting the joiners first avoids that, because a member holds the windows until it has resent.
