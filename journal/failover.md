# Failover on separate machines

All figures are single runs at 2M events/s with mutual TLS and verified outputs, on the layouts of the [manual](../docs/scaling.md).

## A zone is cut off

**Problem.** Outputs were 3.3 to 4.5 s late after the zone of the controller leader was cut off.

**Wrong guess: the election.** Debug logs of nine four-core machines show a new leader after 1.1 s, and all cut and output logs reopened after 1.4 s. Yet the last late output came after 4 s.

The top level of the relay tree was the twelve lowest ids. A cluster file that lists its nodes by zone puts them in one zone. Every other node then tried its parent, a second
relay and a controller, each for 750 ms, and all three could be in the lost zone. The simulator had not shown it, because its zones alternate by id.

| Option | Outcome |
|---|---|
| Probe the next candidates while the parent is silent | Not built. It still costs one timeout, and a pause of one relay makes its children dial others |
| Order the nodes so that zones alternate | Not built. Parent and child share a zone only if the zones are equally large |
| One subtree for each zone | Chosen. A zone's loss breaks no path outside it |

With the subtrees and the next section's changes, the same cut left no output more than 0.52 s late, which is the normal latency. In `RelayTreeTest`, the loss of a zone now delays no step
(172 ms, as without a fault).

The first version also looked for the next parent in its own zone. At 1,000 nodes, ten dead relays of one zone then delayed steps by 3.3 s and sent 2,293 messages a second through a controller,
against 1.8 s and 615 before. Looking in the other zones first gives 1.1 s and 439.

## The zone returns

**Problem.** After a cut of 12 s, outputs were up to 3.8 s late in the six seconds *after* the zone had returned.

**Wrong guess: repair traffic and state transfers alone.** Both did raise the healthy machines to 98% busy. But the node logs also show that, one second after the heal, the healthy zones lost their cut logs
and dozens of output logs to the zone that had just returned. Its standbys had timed out during the cut, and their calls to open the logs reached the leader before the writers' connections to them were back.
Each log then had a writer that was 12 s behind, until it was taken back.

| Option | Outcome |
|---|---|
| A standby abandons a stalled attempt when it hears the writer | Existed, and lost the race: a connection attempt that began during the cut takes up to 2 s |
| A standby needs the consent of a second candidate | Rejected: the last surviving sequencer must write |
| A standby compares the log's epoch with that at its timeout | Rejected: a writer in a healthy zone keeps its epoch |
| The leader lets a node fence no open log for 5 s after a gap of 2 s in its reports | Chosen. If the writer is dead, its replicas have the log closed within 3 s anyway |

Afterwards, the return of a zone from a cut of 60 s still delayed outputs by 2.5 to 7 s in three runs. Its workers read their backlog from one healthy zone.

## The sequencer

**Problem.** Ten kills, 8 s apart, on one-core machines: eight of them delayed outputs by 1.0 to 1.7 s in the run that was examined, against 0.25 s without a fault.

| Cause | Evidence | Change |
|---|---|---|
| The timeout follows the node's own pauses, and a process that has just started has long ones | The log was open after 0.29 to 0.71 s | A refused connection ends the wait after 80 ms |
| Standbys had no connection to each other, so the first one's heartbeat waited for a handshake | Both opened the log in two kills, which were the slowest: 1.3 and 1.7 s | Candidates stay connected |
| The new writer needed six handshakes on cold code | Read from the code | Standbys connect to all nodes in advance |
| The lowest id took over, although it had just restarted | With the three changes above, the one slow failover was that of a process that had joined 0.5 s before | The sequencer that has run longest goes first |

The first three were not measured separately. Together they opened the log after 0.17 to 0.35 s, and the longest delays were 0.60 to 0.89 s, and 1.06 s once. With the fourth, they were 0.50 to 0.90 s.
No timeout was shortened: a silent writer still gets 240 ms or more, so a pause or a slow network causes no more takeovers than before.

## The controller leader

A Ratis follower sleeps for an election timeout and only then looks at the time of the last append, so it notices a loss after one to two timeouts.

| Option | Outcome |
|---|---|
| Shorter timeouts | Rejected: a cold or busy leader already pauses for 300 ms |
| Start the election through Ratis's leadership transfer | Rejected: it skips the pre-vote, so a follower with a shorter log would raise the term and delay the other |
| Draw the second timeout from a fifth of the range while the leader's host refuses connections | Chosen. A candidate has no leader, so elections keep their timeouts, also at a round trip of 800 ms |

Two kills on machines that were over 90% busy gave a new leader after 0.7 and 1.3 s. A third came 9 s after a kill of another controller, which had not joined again; it took 8.5 s, until the
killed leader had restarted. On lightly loaded machines, ten kills gave 0.30 to 0.48 s. Controllers also had full collections of 80 to 130 ms at failovers, because C1 alone reserves a code cache of only 48 MB.

## A machine at half speed

**Problem.** With one four-core machine at half speed, `overcapture_totals` fell 18 steps behind in all three zones.

It reads an `ARRIVAL` output that has few records. A standby replaced a slow writer only when a *record* had waited for a second, so a writer that withheld only step markers stayed. Standbys now
ask about a waiting marker too (`FailoverTest.standbyTakesOverFromAWriterThatWithholdsOnlyStepMarkers`).

Placing the controller leader or the sequencer by latency was not built. Each uses 9 to 23% of a core, and a step is delayed by one commit.

## The first acknowledgement after a power loss

**Wrong guess: that producers back off.** All 120 had rolled within 0.5 s of the leader's start, and again within 2 s of their replicas' registration.

| Seconds after the restart | Nine four-core machines | 60 one-core machines |
|---|---|---|
| A controller founds the group | 4.1 | 6.2 |
| It leads | 5.3 | 8.6 |
| Two replicas of each log have joined | 7.5 | 12.0 |
| The last producer has an acknowledgement | 11.5 | About 13 |

The final runs, on other machines and with the span cache, took 18 s on both layouts.

The time is JVM start-up and cold code on saturated machines. On nine machines, the last 3 s pass after the final roll, while ingest nodes take the backlog. The launcher's query of
the JVM options now uses the small class cache, which took 0.7 to 1.0 s instead of 1.3 to 1.4 s on a loaded machine.
