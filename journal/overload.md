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

## Open

- Seed 44 of `simulate --slow-nodes` still exceeds the 60 s for its producers' outcomes. It has the smallest journals and 39 producers, so it may be [the scenario's capacity](bug-full-journal-many-producers.md); that was not traced after the fix.
- 20M events/s was not sustained in any run. With the batches, the nine ingest nodes' loops were about 90% busy, and evaluated two thirds of the input. The change for slow syncs has not run at that rate.
- The leader serves fewer than 1,000 short sessions a second on a busy machine. Each membership change still reads all retired names.
