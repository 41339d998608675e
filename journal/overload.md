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

## 20M events/s: the disk's limit and ours

The same command on idle machines with 32 vCPUs, with the parallel collector. Three runs had their data on the disk, and alternated with three on tmpfs. All were cut off before the end of their verification, so the figures are times from the log, and counters of the machine. **None was sustained on the disk.**

| | Disk | tmpfs |
|---|---|---|
| The load, which should end after 45 s | Not ended after 85 s, in all three | 45, 45 and 68 s. In the last, which ran first, the kernel took 17 cores to map untouched memory |
| Backlog after the load | | 9 and 11 s, and not ended |
| Writes to the disk | 830 to 1,070 MB/s for 10 to 15 s, then mostly 390 to 720; once almost none for 20 s | |
| Elections after the first | 1, 0, 1 | 0, 0, 2 |

**The disk cannot take this load.** The three copies of an event are about 52 bytes, so 20M events/s are 1,050 MB/s. On another machine of the kind, `dd` with `fdatasync` wrote files of 2 GB at 231 to 257 MB/s, beside a build and other writers of memory.
Even without the 4 bytes of an event's digest, the load would need 800 MB/s.

**Without the disk, the ingest loops are the limit.** One run each on tmpfs, with memory that had been touched before, sampled for 10 s under load:

| Rate | Ingest nodes, workers | Ingest loops: busy, CPU | Workers' loops busy | Lag | Backlog after the load |
|---|---|---|---|---|---|
| 20M | 9, 12 (the default); the host withheld 112 CPU-seconds | 96%, 71% | 38 to 57% | 8 to 9 s | 16.5 s |
| 20M | 9, 21 | 98%, 80% | 22 to 32% | 5.5 s | 9.1 s |
| 20M | 12, 15 | 96%, 64% | 48 to 69% | 3 to 4 s, and one replica 13 s | 5.7 s |
| 20M | 12, 15, each in its own process | 92% | 60 to 86% | Collapsed, with an election. The compilers took 4.5 cores | |
| 16M | 9, 12 | 97%, 81% | 46 to 71% | 2 s | 3.5 s |

More workers do not end the backlog, so the hot shard, which was the first guess, is not the cause. The machine used 25 to 27 of its vCPUs, of which the clients took 8 to 9.
A loop that is busy without using CPU is paused for a collection, or waits for a processor. The runs did not separate these.

Each of the nine ingest nodes gets 40,000 entries a second, of 167 events each. Two profiles with 16,700 and 10,000 events/s for each producer, on a busy machine, show why the loops stay saturated:

| Share of the event loop's samples | Current readers, 180 logs | Lagging readers, 400 logs |
|---|---|---|
| Decoding and accepting appends | 34%, of which merging digests is 10 | 19% |
| Writing the journal | 13% | 13% |
| Reading entries for the feeds | 8% | 10% |
| Evaluating and encoding | 22% | On other threads |
| Writing the span cache, copying and slicing from it, and planning those reads | 0 | 33% |

So a backlog moves the evaluation off the loop, and puts more work on it than that took. Cold code starts a backlog during the warm-up, and the loop then has no spare time to end it; at 16M it is as busy as at 20M.
The feeds' scratch files held 2 to 7 GB in these runs. In the second profile the workers were slow too, so it may overstate the cache's share.

Not tried: planning a read in time that is independent of the number of logs (12% of the loop), reading and writing the cache on the background threads, and fewer, larger entries while a replica is saturated.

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

At 600,000 events/s on six cores and a load average of 120, one verified run of `a319e4d6` was current 85 s after a power loss of 10 s. Lateness stayed at 42 s for 17 s, and the replay then rose from twice to nearly four times the input rate.

A zone that returned after 25 s made outputs **45 s** late, in one verified run on a machine without an idle core (load average 70). The surviving ingest loops went from 78% to 96% busy, and evaluated less than the input from then on.
The returning processes take their CPU time from the survivors there, so that run does not show what separate machines would do.

## Skew and many consumers

One run of each on a busy machine, the release first.

| Case | 0.3.0 | Now |
|---|---|---|
| 85% of the events for one key of a `sequence` | 8M/s, the highest rate offered | The same |
| 40% of the events from one producer | 8M/s; the client fell behind at 11M/s | 11M/s, the highest rate offered. An earlier run at a load average of 58 reached only 2M/s, with the client behind and the ingest loops 30% busy |
| 200 consumers | 0.1 s late | 0.2 s late |

Three alternating runs followed on an idle machine, each case on 8 vCPUs with tmpfs, all verified. Each rate lasted 15 s, and the first began on cold processes.

| Case | `25aab069` | `37a57177` |
|---|---|---|
| One producer with 40%, at 5M, 8M and 11M/s | All sustained | All sustained |
| One key with 85%: longest lateness at a first rate of 2M/s | 3.7, 3.6, 3.1 s | **5.3, 4.5, 5.3 s** |
| The same at 6M/s | 5.4M to 6.0M/s of output | Not offered, because the case stops when a rate ends over 2 s late |

**A cold start with a hot key is thus slower than in the release,** and its cause is not isolated. After a first rate of 0.5M/s, the hot shard's loop was 20 to 23% busy at 1M/s in both builds, in one run each on a busy machine.
So the steady cost is unchanged at that rate, and the suspect is the time until the code is compiled.

## A zone's return on an idle machine

`bench --workload pivara --warm-up 25 --duration 60 --fault zone-kill --outage 20,999`, alternating, all verified and sustained:

| | `25aab069` | `34874551` |
|---|---|---|
| Longest lateness of outputs, s | 1.31, 0.89, 2.96 | 0.81, 0.68, 0.83 |
| Of holds, s | 2.20, 1.92, 4.09 | 1.84, 1.75, 1.83 |
| Server cores | 11.9, 11.2, 12.8 | 11.5, 11.4, 11.4 |

In two runs of each, the returned zone was not current when the load ended 39 s later. The servers' CPU differs by only 4% here, against 19% in the [runs without a fault](cpu.md#after-group-commits-and-parallel-collections), where both workloads shared the machine.
