# Offset ranges and shared scans

This continues [feeds](feeds.md) and [catching up](catching-up.md), whose scheduler it replaces. The [span cache](span-cache.md) has since replaced the shared scans.

## Problem

    bin/sealflow bench --workload pivara --warm-up 30 --duration 130 --fault power-loss --outage 20 --recovery 400

On c5113af and an idle 32-thread machine, the lag rose from 35 to 130 steps while the load lasted, and was still 102 steps two minutes after
its end. Each ingest node was saturated. It evaluated 4 to 11 million rows a second and sent 20 to 50 MB, against 2 million rows and about
60 MB in the steady state. Most workers filled their 1.3 GB of buffers, and several were half idle.

Two causes were suspected: readers cannot ask for a range, and each lagging stream has its own evaluation.

## Isolating the causes

Each mechanism was switched off by itself in the new code. `CatchUpTest` is deterministic, and has three full-rate stages, one of each mode:

| Switched off | Evaluations of an event: power loss | The same: burst | `ARRIVAL` drain rate, of the capacity |
|---|---|---|---|
| Nothing | 1.28 | 1.19 | 0.99 |
| Waiting in a scan | 1.47 | 1.82 | 0.99 |
| Step ranges | 1.36 | 1.13 | 0.98 |
| Following the writer | 0.96 | | 0.74 |

Evaluations are those of the worst zone, over the whole run. Following costs an evaluation of its own, because a standby's ranges are not those of
the other stages; it is worth that only because it starts when the writer is out of credit.

The simulator charges nothing for buffered rows, so it cannot show what ranges gain. On real processes at 800,000 events/s, one run each, the largest
buffer of a worker was **1,672 MB without step ranges, and 351 and 243 MB with them**. The load average was 50 to 100, so the times of those runs mean nothing.

So the causes are independent. Ranges bound memory and do little for evaluation. Waiting bounds evaluation and does nothing for memory.

## One evaluation: options

| Option | Outcome |
|---|---|
| Cache evaluated spans in memory | Not built. Streams drift apart without bound, and a minute of Pivara's shuffled rows is 3.5 GB. It needs pacing too, and the readers' windows are such a cache already |
| Evaluate once into scratch files | Not built. It needs no pacing, but writes more than the journal to the journal's disk, and streams that open later still cause passes of their own |
| Make a repeat cheap | Refuted by `FeedBenchmark`: decoding and the common lookups are 32 of 123 ns, and Pivara has 45 streams on a server |
| Pace the shards of a worker by step | Not built. It leaves one evaluation for each worker, which the third version below showed to be too many |
| Let the server hold lagging streams together (chosen) | Five versions, below |

[Catching up](catching-up.md) had rejected the last option because all shards would go at the pace of the slowest. They share threads, so the
time that a light shard does not get goes to the heavy one, and the last output is current no later.

## Who waits for whom

| Version | Rule | What it showed |
|---|---|---|
| 1 | Wait for streams that advance at 1.5 times the input rate | No collapse on an idle machine: 3 million rows evaluated for 2.7 million replayed. On a loaded one no worker reached that rate, nobody waited, and servers evaluated 10 times the input |
| 2 | Also wait for slower ones while the own reader has chunks to work on | A burst in `CatchUpTest` fell from 1.62 to 1.19 evaluations |
| 3 | Within four times the lag instead of two; not in the first 10 s of a delay | On nine saturated machines, one scan for each worker and state transfers among lagging replicas still gave 7 to 12 evaluations, and no recovery |
| 4 | Also wait while the own process is 60% busy | Four readers at 1.0 to 1.3 times the input rate share a scan in `FeedCatchUpTest` |
| 5 | Wait only for a reader that works or was just served | With nine ingest nodes and logs that had moved, all processes were idle for 3 to 4 s at a time: streams that needed logs in different orders waited for each other. That backlog of 18 s did not drain; it now does in 14 s |

**Wrong guess: a repeat in idle time is harmless.** It is on a machine with spare cores. Where ingest nodes and workers share cores, it takes the CPU
that the workers lack, which makes them slower still.

**Wrong guess: a server with a backlog needs no probing.** Probes for logs that only waited in a scan took 10% of an ingest node, so they were dropped.
But after a power loss a server can lack one log, and it went on sending the others: a zone stood at one step for 25 s and buffered 1 GB. That
explanation is inferred from samples, and reproduced only in a unit test. A server now stops at a range that it cannot complete, and says so.

## Ranges

A single limit for each log was the first plan. A server advances logs evenly by entries, and a resent entry holds 50 times as much time, so a limit
several steps ahead would arrive in any order. A list of ranges gives the order too, and serves steps, cuts, the writer's frontier and the barrier alike.
It replaced the ordered buffer's resubscription with suspended logs, and the exemption of one log from a pause.

## `ARRIVAL` stages

Replicas read a backlog from different servers in different orders, and filled their credit with rows that no peer had. Following the writer at all
times would add a hop and an evaluation to the steady state, so it starts only when the writer runs out of credit. A turn of one log also ends after
1,024 rows, so that large entries do not spread the orders. The two went in together.

A standby now judges a writer by the age of its own oldest row, and not by a head that stands still. Weakening that rule changed nothing in
`CatchUpTest`, so its gain is not shown. A slow writer of a dense output, whose standbys follow it, is not detected.

## Results

| Run | Result |
|---|---|
| The power loss above, at `8abe10c0`, one run | Outputs resumed 33 s after the restart, 52 to 55 s late, and were 41 s late when the load ended 51 s later. No collapse, but the target of 3 s within 60 s is missed. It was not profiled |
| The same at `96b3333a`, with version 1, one unverified run | From 46 steps behind to 20 in 84 s |
| A filter, a sequence and an aggregate at 1.5M events/s, with all workers paused for 12 s | They drained at 3.8, 7.2 and 8.2 million rows a second. The filter sustains 3.6 million without a backlog |
| Nine four-core machines after a power loss, one run | One zone merged into one scan and caught up in 100 s, one held its lag, and one stayed at 10 to 12 evaluations and fell further behind |

The two runs on one machine use different measures, and do not show that versions 2 to 5 gain anything there.

## Left

- In that last zone, groups 55 and 90 steps behind never merged, with the ingest loops 95% busy and the workers 30 to 75%. The cause is not
  established. A reader that is idle because its server is saturated counts as idle, and so escapes the scan; forbidding that while the server is saturated is the next thing to try.
- Pivara's feeds cost 123 ns for each event, with a flat profile: gathers 15%, value ranges 7%, nothing else above 5%. Spans of 2,048 to 32,768 rows made
  no difference that a loaded machine could resolve. Fused decoding, lookups and filters were not built.
- A server's period still grows by 2 ms for each reader. A shuffle in two hops was not built.
- When a stream is replaced, the chunks that it holds are applied before any others, up to eight steps early.

## Not guaranteed

Streams wait for each other only while their readers are busy. Readers that are slow without using the processor can each get an
evaluation of their own. Two cases of `FeedCatchUpTest` failed for that reason after the rule changed, and their readers were given a CPU cost.
