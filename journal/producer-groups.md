# Producer groups and leases

## Problem

The leader inferred what only an operator knows. Two proofs showed that no rule could tell a [partition whose import starts later](bug-kafka-declared-partition.md)
from a dead server, or a [retired import](bug-kafka-producer-names.md) from one that is down. The stall alarm estimated seal periods: in model-run tests it named a punctual
producer in 66 of 80 samples, missed one that was 495 s behind, and vanished for 22 s after an election.

## Decisions

The rejected options were rejected by reasoning; none was built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| Who sets a timeout | A group's own timeout binds its sessions. They may waive only the source's | Dropping the waiver would expire the partitions of every existing import |
| The silent majority | One for each source, but a silent member pauses no timeout shorter than its own | One for each group: a group of one would never expire. No exception: idle batch jobs would keep dead servers for ever |
| Replacements | Added names join, and then dropped ones leave. Each record stores that, so a new leader continues and an operator's later change lasts | The same for a plain count or list: earlier releases ignored such edits, so an automatic switch of rules would suddenly apply them |
| A rejected request | The gateway joins, runs the request, and withdraws the join before it responds | A check before the join would repeat the rules for floors, retries and conflicts |
| A seal under a new name | Joins if it seals anything new | Joining only by events: an idle client that seals every second would join and leave every second |
| An expired producer | The wall clock limits only the time of all keys, and exactly if that is less than a second ahead | Limiting each key made all sealed keys advance every second, [for ever](bug-expired-producer-key-seals.md). Rounding the present down to seconds delayed every seal |
| Late seals | A delay that rises with the clock, and falls by the sealed event time | Comparing with what the others had sealed 30 s ago names a producer with a constant, greater lateness. One deadline for each target clears the alarm whenever a slow producer reaches an old target |

## Costs and limits

- A returning producer is refused for keys that the others have sealed meanwhile, also ahead of the clock.
- A rejected request of a non-member costs a join and a removal, and its name is listed as a former member. The [state before that join](bug-withdrawal-after-election.md) is stored with it.
- A new HTTP name whose events are all late does not join by sending them, and needs a `PUT`. The first version applied that to expired names too: after its gateway's crash, a producer that ran 8 s behind the others was refused for good, because nothing stopped the closed time. A late event or an accepted seal now returns an expired name, and a malformed request still does not.
- A withdrawal to the state `EXPIRED` was queued like an expiry, so the session check cancelled it for a member that was heard, and never answered its call. The response took 32 s on real processes and 31.7 s in the simulator (`WithdrawnJoinTest`).
- Producers that seal less often than every 30 s must declare that. The stored estimate of the period is unused.
- Two rules remain because earlier cases need them: an import exempts the unopened members of its group, and a gateway's idle session counts as reachable.

## Simulation

`GroupScenario` runs three groups and 8 to 31 leases under faults. Seven of its first 100 seeds exceeded the 60 s for progress; see [full journals with many producers](bug-full-journal-many-producers.md).
