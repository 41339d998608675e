# Time assigned at ingest

## Problem

A blocklist changes a few times a day. A payment that is joined with it waits for the list's seal, so a user had to write a service that seals every
100 ms. Senders without a trustworthy clock had late events, or sealed too far.

## Who assigns the time

| Option | Result |
|---|---|
| The ingest replicas | Rejected. Three replicas have three clocks, and must store equal bytes. One would have to lead, which costs a hop and a failover |
| Workers, from the number of the seal step | Rejected. An event would have no time until its step, so no reader without a seal could emit it |
| The log's writer | Chosen. It already decides lateness against its own marks, so `max(clock, sealed time)` is never late, and replicas check nothing new |

Everything before the writer sees the source without the field (`Source.omitAssignedField`). Parsers, digests and the history of `produce` therefore needed no change.
A null placeholder in the field's column was the alternative; every reader of a batch's seal time would have needed a special case.

A Java client with a `producer` credential can write any time that it has not sealed. Replicas cannot check it against their clocks, because they must agree on which entries are valid.

A replica could instead withhold its acknowledgement by its own clock, as it does for a full journal. But an honest writer can produce the same entries:

| Forged time | The honest writer with the same bytes |
|---|---|
| Early | One that is paused or cut off between assigning the time and sending. Its entry may already be on one replica, so it cannot be given another time |
| Late | One whose application has sealed ahead, which `max_seal_lead` allows up to 31 days. Its events take the sealed time |

That check was built and withdrawn. Replicas rejected an append of a `producer` credential whose assigned time was more than 10 s from their clock. In `ForgedTimeTest` it stopped both forged times, a minute early and a day late.
It also fenced both honest producers: one whose append was delayed by a minute, and one that had sealed a day ahead. Any tolerance that admits those admits the forgeries, since the bytes are equal; a forger that wants a late time seals first.

A second attempt used the seal instead of the entry, because a writer can backdate only while it holds its seal back. The leader expired a member whose committed seal was more than `session_timeout` plus 2 s behind its clock, even if it was heard from. In the simulator, with the default timeout:

| Writer | Without the rule | With it |
|---|---|---|
| Backdates by a minute | Saved | Fenced |
| Backdates by 8 s | Saved | Saved |
| Honest; the ingest nodes' fsyncs take 3 to 25 s | Saved | Saved |
| Honest; a burst on a link of 2, 10 or 50 kB/s | Saved | Fenced at all three rates |

It was withdrawn: it only bounds the forgery, and a seal waits on the link behind its events, so a congested writer is fenced. Times that the leader signs would not help either, since a forger keeps one as long as a slow link does.

Only a writer that the cluster trusts closes this, such as the gateway. Refusing `producer` credentials on such sources would do that, but would stop every such Java program of 0.4.0, or move it to an `admin` credential.
`ForgedTimeTest.knownBugForgedTimeIsSaved` is the expected failure.

## Equal times

With one time for a batch, "block card 7" and "unblock card 7" in one request tie, and ties are ordered by their fields. So each event takes a microsecond.
Making the writer wait for the clock would limit it to 1M events/s. It runs ahead by up to 100 ms instead, and then repeats a time.
A successor starts after the bound of its log's event times, because the predecessor's clock may have been ahead.

## Closing time without a writer

A quiet writer seals its clock. The harder case is no writer at all. Treating a closed log as fully sealed would need a new rule for the floor of its next opening.
Leaving and joining the producer set already has those rules, with fencing and a transaction that conflicts with steps, so an absent name simply is `expired`:

| The name | Expires |
|---|---|
| Was never opened | After 1 s |
| Has ended its session | At once, by a call that lapses if a successor has opened the log |
| Is silent | After its `session_timeout`, also if it has asked for none |

The rule that a silent majority pauses timeouts had to go for these sources: their only writer is always the majority. Without any pause, an outage of the ingest
nodes would fence every writer. The timeout now pauses while two replicas of the member's log do not report.

## Wrong clocks

A seal cannot be undone, and here a clock causes it. One machine that is a year ahead would give all events of that year one time. `max_seal_lead` allows 31 days, which is no help.
A writer's clock is limited to within 1 s of the leader's, and the leader's to within 1 s of the median of all live nodes. A new leader closes nothing by its clock until most nodes have reported.

## What the simulation found

`waitUntilDrained` never returned in 9 of 12 seeds: it needs two rounds with the same last step, and this source always has another. With such a source it now
waits for what was saved before the call, as `consume` does.
