# Restarts while another node is gone

## Problem

A restarted node is untrusted, because it cannot tell whether its disk is old. With one of three nodes gone, an ordinary restart of a second left
one trusted copy, and any commit might have been made by the two others. Logs whose writers were alive stopped as well: the writer stalled,
a standby took over after 1 s, and its recovery needed all three replicas.

The same uncertainty made the repair metric wrong. It counted known gaps, but a wiped node in an unrecovered segment does not know its gap.
It now counts every log whose open segment lists an earlier start. The first fix covered only that case. Reading on found three more: the time before
the node registers, copies that are not yet synced, and workers and controllers, which the manual's procedure ignored.

## Written logs

| Option | Outcome |
|---|---|
| A standby waits while the writer lives | Not built. It needs a second failure detector, and does nothing for a producer's restart |
| Segments with two replicas | Not built. A recovery must copy the tail to two nodes, so it needs the third when a voter dies. It also changes the stored record |
| List the dead node without an incarnation | Chosen. The existing check against restarted replicas keeps it from acknowledging, and the record keeps its format |
| A fenced, live writer names the end | Chosen as well, for the 2 to 4 s before the roll. It applies only once a recovery is blocked, so a fenced producer gains no influence otherwise |

A side effect helps catching up: a node that was paused for longer than 2 s used to fill its whole gap, at full speed, before it could acknowledge again.
It now votes in a new segment at once.

The cost: a node that the controllers take for dead cannot stand in for another until a roll, even if its writers can reach it.

## Controllers

The leader removes a controller that is gone. The remaining two are then both in every quorum, so the one that keeps running holds every command,
and can found a new group with its restarted partner. The fact is kept in memory only.

Wrong guess: that the survivor could found a group with *either* other controller. If A and B are the voters, A with a restarted B and B with a
restarted C can each look like the harmless case, and both groups commit. The model confirms it (`FOUND_WITH_ANY_NODE`). So removal has a price: a
removed controller cannot replace a failing one. That decided the delay. An ended process can never vote again, so a refused connection removes it at once.
A silent one gets 10 s.

| Not built | Why |
|---|---|
| Read the pair from the disks when both voters restart | It is safe only if both disks agree, and needs Ratis's configuration files. An empty third controller does the same |
| Removal among five | Five tolerate two lost disks, and a pair does not. One absent and one restarting leave a majority anyway |

Founding by a subset made a lingering founder dangerous: before, any other founding needed it to be waiting. A founder now admits exactly the sessions
that elected it, in one change.

## What the models found

| Model | States | Safeguards whose removal is found |
|---|---|---|
| `written_log.pml` | 14.6 million, and 14.0 million with the other lossy node | 6 of 6 |
| `controller_restarts.pml` | 612,000 | 5 of 5 |

The first controller model failed without any fault macro. It allowed a poll of all three while one of them held a partner, after which that stale partner
founded a second group. The code already preferred the pair, but only to avoid two founders racing; the model showed that safety depends on it.

The second counterexample was a fault of the code. A controller kept its partner if its last server had not been a voter, so that an interrupted founding
would not lose it. But a voter that was later *removed* also ends as a non-voter, and then founded a group with a partner on an old disk. The code cleared the
partner when it saw its group form, which a long pause could have skipped. The partner is now kept only if the stopped server's log has no configuration of
several voters.

## What three machines found

On three machines with all roles, one was cut off, a second lost power, and then the first survivor was wiped. Nothing was lost, but after the heal the cut-off controller
never joined again, and `cluster status` showed it as live. It still took itself for a voter of the first generation, and only non-voters followed another group.
The models check safety alone, and the tests had either a cut or a new generation. A controller now follows any later group that has formed, and
stops counting as a voter after 2 s without a leader.

In the same run, the leader kept its term over a round trip of 800 ms, but outputs fell 20 s behind in 40 s. A step closed at most 500 ms of marks, and took
800 ms to commit. A step now spans at least two commit times.

## Timeouts

With a round trip of 800 ms, no vote arrived within the 300 to 500 ms that Ratis waits. Ratis fixes its timeouts when a server starts.

| Option | Outcome |
|---|---|
| Longer fixed timeouts | Rejected: every failover would take seconds |
| Restart the servers with new timeouts | Rejected: a restart is a new session, so it needs all controllers |
| Replace Ratis's `DivisionProperties` object | Chosen. It takes one reflective write, which a test of the pinned version covers |

The first version elected a leader but never admitted a third controller: Ratis counts one election timeout as already spent of its 3 s for an admission,
and the scaled timeout was 3.3 s. An admission now has 8 s, and the scale is limited to 10.

On an overloaded machine, a cold leader lost its term 1 s after a power loss, through one stall that the median round trip ignores. The scale therefore also
follows the longest recent stall under 1.5 s. Longer timeouts for the first half minute of a process were rejected: they would slow a failover after every restart.
