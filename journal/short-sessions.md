# Short sessions that overlap

## Problem

Twenty producers sealed five times a second, and a job opened a session under a new name every 8 s, sent one event and
ended. No window ever closed. A joiner's floor was the closed region, and it held that floor open until it expired 10 s
later. The next joiner arrived before that and got the same floor. Sessions that seal everything had the same effect once
joins came faster than steps.

## Options

| Option | Result |
|---|---|
| Leave the producer set on `close()` | Not built. A crashed job still holds its floor, and a restart under the same name would lose its place in open windows |
| Floor = what all reachable members have sealed | Rejected. A replacement under another name for a crashed producer could no longer replay its events |
| Floor = what the members that have sealed anything have sealed | Rejected. When 120 undeclared producers start together, the first seal would refuse the events of those that join next. Sessions that seal once and end would also give twice the timeout |
| Floor = what the established members have sealed | Chosen. At start-up nobody is established, so nothing changes there |

The floor alone was not enough. `ShortSessionTest` (timeout 5 s) and reading the code showed three more causes:

- At 50 joins a second the ended sessions are the majority, which paused every timeout. The majority now counts established members.
- Steps yielded to membership transactions, which follow each other without a gap. A deferred step now runs between two.
- Members that have sealed everything never expired, and would have reached the limit of 65,536. The latest 1,024 stay.

## A wrong guess

Two of six cases still showed a lag of 10.2 and 10.5 s once. I suspected the majority rule. It was a leader change, which
the simulated consensus injects once in 5,000 commits: a new leader restarted every timeout. For short sessions it now
uses the silence that the ingest nodes report, after 1 s for all reports to arrive. All cases stay under 7 s, also when the leader is killed.
