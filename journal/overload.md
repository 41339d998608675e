# Overload, and storms at the leader

## The collapse

`bench --rate 20000000 --producers 1200 --merchants 3000000 --duration 30` on an idle machine with 32 cores, with every node's metrics read every 4 s. The runs were cut off after 62 s.
The guess was that recoveries feed themselves. They come second. In all three runs of `25aab069`, the first change was that **the mean wait for an fsync passed one second,** 25 to 50 s after the start:

| Second of one run | Wait for the disk | Commits/s | Leader's loop | Rows evaluated, of 60M/s |
|---|---|---|---|---|
| 21 | 46 ms | 7 | 16% | 50M |
| 25 | 1,121 ms | 118 | 39% | 44M |
| 29 | 1,027 ms | 117 | 86% | 19M |
| 47 | 125 ms | 88 | 98% | 10M |

A replica answered only after its sync, and a writer suspects one that is silent for a second. With two suspected replicas, rolls are not rationed. Each roll writes the writer's window again, and replaces the readers' streams.
The leader's own log shares the disk, so that run had 17 elections. The collapse outlasted its cause: in the last row the disk is fast again. No producer expired, and the client's longest collection in any run took 1.0 s.

Why the disk stalls is not established. It takes three copies of all events, and the kernel may begin to write back the feeds' scratch files and the workers' spills after 30 s.

| Change | Effect, in three runs each |
|---|---|
| Log transitions in batches, and the [changes for slow nodes](slow-nodes.md) | No election, and the leader at most 68% busy. One run still fell to 5M rows/s after its syncs took a second, with 24 to 68 commits a second |
| A replica tells its writers that it is alive during a sync of up to 5 s. A move that its writer does not follow is dropped, instead of causing a recovery | In `ProducerStormTest`, no log rolls while all syncs take 1.2 to 1.5 s |

A small copy on 8 cores, with 21 nodes, did not show it. There the one client process was starved of CPU, because the kernel gives each session an equal share.

## Storms

Real processes on 6 to 8 cores of a busy machine, one run each. The leader's profile was flat: applying commands 36%, of which snapshots every 4,096 commands were 13%, and scans of all logs or names about 25%.

| Case | `25aab069` | Batches and admission | And the later recovery |
|---|---|---|---|
| 4,000 of 9,000 producers are silent for 4 s | 15 s late; on four cores 39 s, with 613 live producers fenced | 11.7 s, at a load average over 100 | 5.6 s; none fenced |
| 5,000 producers open at once | 6.6 s late on ten cores, 17 s on six | 8.6 s, at a load average over 100 | 5.9 s on six |
| 600 short sessions a second | 47 s late; 300 sessions failed | 1.4 s; the longest session took 3.6 s | |
| 1,000 short sessions a second | | | 2.8 s late, but only 550 to 900 sessions/s were served, and there was one election |

- **Batches** merge transactions that write different records, so the format of a command is unchanged. A failed batch is repeated without the transactions whose conditions no longer hold.
- **Admission.** A member holds every window open from its join until its first seal, so the queue belongs before the join.
- **A producer that waits for the leader** does not expire, but its calls do not count as contact. One that reaches only the leader would otherwise hold the windows open for ever.
- **Recovering later** avoids the storm after a short stall. **Wrong guess:** any 100 silent logs are a stall. With 1,000 ended sessions a second they always were, 24,000 logs stayed open, and the ingest nodes stopped serving. Now the whole connection must be silent.
- Recovering only logs with an uncommitted tail was not tried, because continued inputs, drains and expiry all expect a closed log.

## Found by the simulation with slow nodes

In seed 20, an ingest node read the heartbeats of 17 ended leases up to 7 s late. The leader stored them as established, they formed a silent majority, and no window closed again. A paused node does the same.
Requiring a second replica's contact was not enough: in seed 44 of the next 60, the leader's own links were slow, and all reports were up to 27 s late.
The span of a lease's contacts is now measured on each replica's clock, and two must confirm it. Two replicas that both read their sockets a timeout late can still cause it.

## 150% of capacity for a minute

Three ingest nodes and three workers, 24 producers, one verified run each on a busy machine. The capacity is the output rate during 7 s of a first overload, so it is only an estimate. Afterwards the load was half of it.

| Bottleneck | Capacity | Output during the minute | Current after |
|---|---|---|---|
| Workers, an aggregate over 3 million keys | 5.6M/s | 106% | 77 s |
| Workers, a `sequence` over 300,000 keys | 4.2M/s | 106% | 17 s |
| Ingest nodes, a filter with eight `power` calls | 1.6M/s | 124% | 18 s |

No run had an election, and acknowledgements took at most 104 ms. Overload of CPU alone therefore causes no collapse, and nothing was changed for it.

## The leader's cost of a session

With 1,000 short sessions a second, the leader keeps about 16,000 logs: ten seconds of finished members, and those that the membership history still names. Its profile stayed flat, but a third of it grew with that number or with the retired names.
Single runs on 32 cores that other jobs shared:

| Build | Load average | Served | Outputs late |
|---|---|---|---|
| Before | 48 | About 500/s | 6.3 s |
| Before, with the optimizing compiler in the controllers (not kept) | 45 | All, with the leader 85 to 96% busy | 1.3 s |
| An index of the retired names, and no reports of closed logs whose producers have ended | 72 | About 600/s | 7.3 s |
| And no search for moves of settled segments, and the ranking below | 42 | All, with the leader 67 to 88% busy | 0.7 s |

The load differs too much to credit each change from those rates. In the profiles, reports fell from 14% to about 9%, the scan of retired names from 9% (with the optimizing compiler) to under 1%, and the search for moves from 4.5% to 1.9%.

- **The optimizing compiler** was the largest single gain, but it costs every quiet cluster [0.1 to 0.2 cores](controller-cpu.md), and the JVM cannot enable it later.
- **Selecting replicas** compared all ingest nodes three times for each opened log. It now compares the unavailable ones and the first suitable one of each zone. The choice is the same; the gain on a wide cluster is not measured by itself.
- **5,000 producers** then opened in 4 s with outputs 1.6 s late, unconfined at a load average of 67. Before, on six cores of a machine at a load average of about 75, outputs were 15 s late and 331 producers failed, the first by expiry; their client was 8 s behind its own schedule.
- Not tried: ending a closed writer's log with one commit instead of a recovery, which is about a fifth of a session's cost, and a larger young generation for the leader, whose collections take 11%.

## 14M and 20M events/s, after those changes

At `be3c5949`, on an idle machine with 32 cores, three runs at each rate were cut off after 85 s. None was sustained, not even at 14M. The nodes of a zone shared a process.

| Observation | Figures |
|---|---|
| The ingest loops were saturated before the disk slowed | 92 to 99% busy, with syncs of 10 to 30 ms in five runs |
| Their processes were paused for collections | 19 to 55% of the time. One node alone in its process, at 5M events/s, is paused for 4 to 6% |
| The disk slowed after the first 10 to 20 GB | From 700 to 1,100 MB/s to about 400, with syncs of a second or more. 20M events/s need 1,050 MB/s |
| Later, the journals were full, and in three runs nothing moved for 10 s or more | Syncs took up to 20 s, and the controllers, on the same disk, had no leader |

Each log keeps about 20 KB of digests, which it replaces many times a second, so every young collection copies them: 10 to 15 ms for 400 logs.
A serial collector stops all nodes of a process for the survivors of all. Processes of several nodes now use the parallel collector.

## Faults in a row, and a cold start

`bench --workload pivara --duration 120 --faults --seed 119249658` was 18 s late in release 0.3.0. Now one verified run at a load average of 15 to 30 was at most 0.73 s late, and its holds 1.8 s.
It had six faults, among them a paused and a killed zone with the leader. The next fault waits for three current replicas, so the schedule differs between builds, and no single change can be credited.
At 700,000 events/s on a saturated machine, whose workers were behind before the first fault, the paused zone made outputs 7 s late.

After a power loss of 20 s at 2M events/s, at a load average of 56, outputs were still 20 s late 65 s after the restart. Two phases followed each other:

| Seconds after the restart | Limit | Evidence |
|---|---|---|
| 8 to 30 | Cold code | The compilers took 59% of a worker's CPU time and 32% of an ingest node's. The ingest loops were 90% busy and evaluated twice the input rate, against nearly five times after a zone's return. The workers waited for them |
| From 30 | The workers' capacity | Their loops were 97 to 99% busy. They are 50 to 60% busy in the steady state on a quiet machine, so a backlog of 45 s takes at least as long again |

The backlog is the outage, 8 s for the start, and the age of the checkpoints. Being current within 45 s would therefore need a replay that is much cheaper for each row than the steady state. Nothing was changed for it.

A zone that returned after 25 s made outputs **45 s** late, in one verified run on a machine without an idle core (load average 70). The surviving ingest loops went from 78% to 96% busy, and evaluated less than the input from then on.
The returning processes take their CPU time from the survivors there, so that run does not show what separate machines would do.

## Skew and many consumers

One run of each on a busy machine, the release first.

| Case | 0.3.0 | Now |
|---|---|---|
| 85% of the events for one key of a `sequence` | 8M/s, the highest rate offered | The same |
| 40% of the events from one producer | 8M/s; the client fell behind at 11M/s | 11M/s, the highest rate offered. An earlier run at a load average of 58 reached only 2M/s, with the client behind and the ingest loops 30% busy |
| 200 consumers | 0.1 s late | 0.2 s late |

## A zone's return on an idle machine

`bench --workload pivara --warm-up 25 --duration 60 --fault zone-kill --outage 20,999`, alternating, all verified and sustained:

| | `25aab069` | `34874551` |
|---|---|---|
| Longest lateness of outputs, s | 1.31, 0.89, 2.96 | 0.81, 0.68, 0.83 |
| Of holds, s | 2.20, 1.92, 4.09 | 1.84, 1.75, 1.83 |
| Server cores | 11.9, 11.2, 12.8 | 11.5, 11.4, 11.4 |

In two runs of each, the returned zone was not current when the load ended 39 s later. The servers' CPU differs by only 4% here, against 19% in the [runs without a fault](cpu.md#after-group-commits-and-parallel-collections), where both workloads shared the machine.
