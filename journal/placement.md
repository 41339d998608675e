# Placement and truncation during a recovery

## Problem

Three causes of the collapse after a fault had been read from the code: a slow replica held truncation back for ever, a lost zone's logs moved into the
other two, and placement ignored load. None had been isolated.

## Which causes matter

Pivara at 2M events/s on nine four-core machines, with 18 ingest nodes, 18 workers and 6 shards. Each column is one run.

| | `c5113af`, zone cut off for 15 s | `dff2f58a`, for 30 s |
|---|---|---|
| Rows evaluated in a healthy zone after the heal; 2.0M/s is the minimum | 10 to 22M/s in one, 2.0M/s in the other | 7 to 10M/s in one, 2.0M/s in the other |
| Entries appended in a healthy zone during the cut | Unchanged | Unchanged |
| Greatest lag 60 s after the heal | 63 steps, and growing | 0 |
| Verified | Not run to the end | Yes |

The zone whose workers stayed below their buffer limit never evaluated a row twice, so repeated evaluation and read-ahead were the causes of that collapse.
Logs did not move in the first run, but only because the controller leader was in the lost zone, and a new leader with relays needs 10 s to declare a node dead.
The gain of waiting for a zone is therefore shown only in the simulator (`LogPlacementTest`): no entry is copied and no node takes more logs.

## Truncation

| Option | Outcome |
|---|---|
| Truncate behind the two best checkpoints at once | Rejected: replicas checkpoint at different times, so the third would lose its checkpoint all the time and copy state at each restart |
| A limit in bytes or entries | Rejected: the controllers know offsets, not sizes |
| Remember what the two best allowed 30 to 60 s ago, and go at least that far | Chosen. It takes two vectors for each shard |

In `TruncationTest`, a replica at half speed now holds back at most a minute of input. Before, the amount grew by half a second each second.

## Waiting for a zone

A definition of "the zone is down" was not needed. A dead node simply ranks above a live one that would share a zone with a peer, for five minutes. In a cluster with
one zone, or with a fourth, that changes nothing. For 10 s after any node of its zone has returned, it also ranks above that node, which would otherwise get every log.

## Moving shards by load

The load is the busy share of the event loop by the wall clock, so it includes collections and the time that other processes take. CPU time would show a
worker that is stopped half of the time as half idle.

| Version | Result |
|---|---|
| Move above 0.7 over 30 s, whenever the busier worker gains 0.05 | **Harmful.** After a power loss on one machine it took the backlog for load, and moved one replica three times in 65 s |
| Also require 90 s of uptime and current peers | **Still harmful.** On nine machines it moved seven replicas during the compiler's warm-up. A receiving worker became saturated by its new replica's catch-up, and shed the next one. One moved replica was still behind when a zone was cut off, and delayed its stage by 30 s |
| Move above 0.85 over 60 s, only to a worker that stays below 0.7, and leave both alone for 90 s | Kept |

The wrong guess was that a move is cheap. It costs a state transfer, a replay of up to 30 s, and a second evaluation of those rows on the servers, while the shard has no
spare replica. Moves toward equal counts had the same fault: they ran 2 s after a zone's return, because its workers had been idle.

## Moving logs by load

A roll copies nothing and pauses nothing, so logs follow the load of 10 s. With equal counts, the event loops of ten one-core ingest machines in one zone were 34 to 98% busy.
A worker waits for its slowest server, so the saturated ones held their whole zone back.

| Version | Result |
|---|---|
| Above 0.7, one log every 10 s, to a node that stays below 0.7 | A node with 45 logs sheds 2% of its load at a time, and on four-core machines no node is that far below 0.7 |
| Above 0.4, as many logs as make two loads equal | The ten loads were 47 to 59% after 45 s, with 700 to 1,900 entries a second. Acknowledgement p99 was 45 ms against 51, but that build also had the span cache |
| The same with no limit on the target, from 10 s after the first start | **Harmful.** Beside two restarting controllers, one node lost 70% of its traffic in one round, and its neighbor stayed saturated for 50 s. A wait for the disk counts as a load above 1 |
| At most a quarter of a node's traffic at a time, after 8 s, and not while the zone's median is above 0.7 | A zone with two slow machines stayed at 98, 97 and 37% for 100 s, and never caught up |
| The same, but always to a node below 0.5 | Kept |

Evening out counts would undo these moves, so it pauses for ten minutes after one. A first test moved logs when all loads rose together, because the nodes report at different times.

Writers leave a failed node seconds before it counts as down. It then had the fewest open segments, and got the logs of others. A node whose heartbeats have been missing for a second now gets none.

## Keeping logs in place after a power loss

In one run the number of logs on each ingest node rose from about 67 to about 115 within 12 s of the restart. Writers found their starting replicas silent, and the leader
moved them to other nodes, which were starting too. Each backlog was then split between two servers, and one node got twice the traffic of another. This was the
guess about repeated rolls, below, in another form: the rolls cost no time in the simulator, so only the metric showed them.

The leader now moves no log off a node that it has not heard yet, or that has restarted within 15 s. A first version also held back after a node's first start, which
delayed rolls off replicas that only a writer cannot reach (`RollStormTest`). In the next run the three nodes that were checked kept 63 to 68 logs. That run also had a fix of the feeds, so its
better catch-up is not this change's alone.

## Processes on a machine

| Nodes on each four-core machine | Build | Zone cut off for 30 s | Power loss for 10 s: lag in steps |
|---|---|---|---|
| Two ingest nodes, two workers | `fed3dcf6` | Outputs up to 24 steps behind, until 35 s after the return | 100 and growing |
| One ingest node, two workers | `67cfe2aa` | 6 steps for 10 s | 60 to 95 and growing |
| The same | `4dac9253` | Not run | One zone caught up at twice the rate; two reached 125 |
| The same | `b8983f7c` | 1 step | 70 to 140, with idle processors |
| The same | The run in the manual | 7 steps for 10 s | One zone current, one at 42, one at up to 139 |

Only the last run was verified. Wherever the workers of a zone reached one offset, it evaluated 2 to 4M rows/s and gained about a step each second. What remains is to
bring them to one offset sooner.

## Takeovers

After a power loss, the replicas of `arrival` shards all had a backlog and overtook each other: 349 takeovers in a minute, each with a recovery of the log.
A takeover from a live writer now waits 1 s after a change, doubling to 16 s. That alone gained nothing: there were 375, because state transfers restarted
the replicas and their hold-off. Once replicas no longer copied from lagging peers, there were 262 in 100 s, and at most 12 for one log.

## The first acknowledgement after a power loss

On the nine machines, with five nodes each, in seconds after the restart:

| Run | A controller founds the group | It leads | The last ingest node has joined | The last producer has an acknowledgement |
|---|---|---|---|---|
| `c5113af` | 7.4 | 9.7 | 12.2 | Not measured |
| `dff2f58a` | 7.8 | 10.3 | 12.5 | 18 |

The machines are saturated until the founding: a node's start takes 4 to 5 CPU-seconds there, of which the launcher's query of the JVM options takes a third.
Wrong guess: that writers roll several times, and back off, while the ingest nodes register one by one. In the simulator they all acknowledge within 1 s of the last
registration (`PowerLossTest`). In the second run, the leader lost its term to a collection of 340 ms in those seconds.
