# Fewer packets and shorter waits for an acknowledgement

**Problem.** On 60 one-core machines an ingest node handled 2,500 to 3,400 packets a second, at about 0.1 ms each in the
network tunnel, and the acknowledgement p99 was 42 to 54 ms against a limit of 25. About 670 of those packets were polls and
probes. The rest were one append and one acknowledgement for each producer, replica and flush.

## Deferring the third replica: built and removed

A quorum needs two replicas. The writer held back its events for the replica that had answered last, and sent that node one message
every 35 ms. If the other two had not committed an append after a hedge delay, it left at once. The delay adapted, between 1 and 6 ms,
so that one flush in eight was hedged. Marks were never deferred, and the protocol did not change. The commit "Defer appends to the replica
that a quorum does not need" has the code (`AppendDeferrer`).

| Measure | Three at once | Third deferred |
|---|---|---|
| `main`, one machine, three alternating pairs: server cores | 1.21, 1.41, 1.43 | 1.18, 1.59, 1.41 |
| The same: acknowledgement p99, ms | 21.3, 36.1, 24.8 | 23.2, 33.6, 25.9 |
| `main`, both at the same time: server cores; p99 | 1.28; 24.4 | 1.24; 26.0 |
| `pivara`, 60 one-core machines, one run: p50, p99 | 14.8, 45.2 | 14.5, 42.5 |
| The same: packets a second on a producer machine | about 7,300 | 6,400 |
| `pivara`, nine four-core machines, one run, different builds: p50, p99 | 13.4, 30.0 | 14.6, 30.8 |
| The same: packets a second on a server machine | 9,200 | 8,800 |

The host of the single machine was busy during the second and third pair. **Wrong guess:** that it would save 22% of the packets and move load off slow
machines. It saved 5 to 10%, and 2.5% of the CPU time. On a busy cluster the commit time probably exceeds the longest hedge delay too often. On an idle one,
the slower of two replicas is 1 to 2 ms later than the median of three.

## Waits inside a busy node

The three ingest nodes of one run get the same appends, so each ran another variant, and the client recorded the round trip to each.
The load was `pivara` at 500,000 events/s, with one ingest node and one worker on each pair of cores, on a machine that others used too.
Each figure is one run, in ms, beside the unchanged node of that run.

| Change by itself | p50 | p90 | Decision |
|---|---|---|---|
| Feed slices stay at 0.3 ms unless the pass is overdue | 4.3 to 3.7 | 11.9 to 10.3 | Kept |
| Group commits 0.7 ms apart instead of 2 | 4.5 to 3.6 | 13.5 to 11.0 | Kept, at 1 ms |
| Both, at 1 ms | 3.4 to 2.9 | 8.9 to 9.2 | |
| Scheduler slices of 0.1 ms for fsync threads and 0.3 ms for the event loop (`sched_setattr`) | 4.3 to 3.9 | 11.9 to 10.3 | Not kept: native calls for one tenth |
| Compiler threads at nice 10 | 4.5 to 4.2 | 13.5 to 11.7 | Not kept: a saturated node would compile late |
| The worker at nice 10 | 2.6 to 2.7 | 8.8 to 8.3 | Nothing |
| The worker at `SCHED_IDLE` | 2.6 to 3.3 | 8.8 to 8.6 | The worker fell behind |

A slice used to last as long as the pause before it, so a burst of appends made its own acknowledgement wait as long again. The shorter
interval between commits also raised awaited single sends from 425 to 595 a second.

No change moved the p99 of the round trip, which was 20 to 25 ms on 10 of the 12 nodes. All of them shared one disk with the workers' checkpoints,
which is the suspect; it was not isolated.

## A process with one producer

It takes about 1 ms of CPU time for each flush of 200 events, and its profile is flat: TLS, Netty and five wake-ups, all with cold caches. One wake-up
was the timer of the commit notification, which the next append had made unnecessary. That timer is now cancelled; the gain was not measured by itself.
