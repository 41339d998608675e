# A higher latency with jitter throttled producers

**Found by** an independent model-run test, as a regression of the [send window](send-window.md). A client used 30% of its link. When its round trip rose from 10 ms to 300-600 ms, its rate fell to 11% and stayed there. Nothing was lost.

**Cause.** The base delay was the least one so far, and rose only after 12 rounds with a steady delay. With jitter the delay was never steady, so it counted as queueing and held the window at its minimum of 16 KiB.

**Fix.** A delay that remains at the minimum window cannot be reduced by this connection. After each 12 consecutive rounds below twice the minimum, `BaseDelay` takes their least delay as its estimate. Larger windows are not affected.

**Result.** On real processes, the four periods of 15 s after the rise saved 15,900, 56,700, 36,700 and 36,800 of about 36,800 offered rows each (one run). The median acknowledgement ended at 534 ms.

**Test.** `ProducerOverloadTest.windowGrowsAgainAfterTheLatencyHasRisenWithJitter` saved 69,000 of 500,000 events without the fix.

## Second fix: measuring the path

That estimate rose by at most 600 ms, because a connection cannot tell the path's delay from a queue that others keep. Longer paths, large jitter, and rises that left the window above 32 KiB stayed throttled.

`BaseDelay` now measures instead. A connection whose writers wait, and whose delay is 25 ms above its least one, sends only probes until its queue has drained, and for 100 ms more.
All connections do so at the multiples of 10 s on the wall clock, so a shared queue empties. The estimate is the least delay since then, plus half of the scatter that two consecutive periods have shown (`Jitter`).

`SendWindowTest` models one link of 5 MB/s with an unbounded queue. Its longest queue in ten minutes of overload:

| Attempt | 6 connections | 40 connections |
|---|---|---|
| Pause for twice the measured queueing; jitter is the range of the samples | 5.0 s | 6.5 s |
| Drain completely | 0.9 s | 1.0 s, but 6.2 s with clocks 200 ms apart: the bursts of connections that had resumed counted as jitter |
| Count only delays that both rise and fall, and ignore the first window after the pause, whose empty queue had doubled every limit | 0.4 s | 0.5 s. But paths with large jitter kept only 60% of their rate, and slow jitter cannot show within one pause |
| Take the scatter of a whole period | 0.5 s | 0.9 s. On a path of 300 ms the window oscillated, that counted as jitter, and the queue reached 2.1 s |
| **Half of that scatter, and less gain on long paths** | 0.4 s | 1.4 s |

Thousands of events a second in `ProducerOverloadTest`, 30 to 60 s after the rise:

| Delay each way | Without a window | Before | After |
|---|---|---|---|
| 1.5 s | 16 | 1.5 | 16.7 |
| 0.5 to 1.5 s, drawn every 20 ms | 20 | 1.9 | 18.3 |
| 10 ms to 1 s, drawn every second | Not measured | 4.8 | 39.4 |
| 5 to 300 ms, drawn twice a second | 100 offered | 81.7 | 99.7 |

On real processes, behind a proxy that began to add 0.5 to 1 s each way, these percentages of the offered events were saved in consecutive periods of 10 s (one run each, load average 70):

| 0.4.0 | Before | After |
|---|---|---|
| 83, 99, 101, 91, 100, 100, 101, 101 | 10, 3, 3, 3, 3, 3, 2, 3 | 9, 24, 48, 79, 70, 70, 95, 94 |

After a rise, the window returns to its initial size. That was first decided from the probe that had waited behind the queue, which reopened the window of a link of 40 KB/s and failed `SlowProducerLinkTest`.

**Costs.**

- The rate returns only after the next measurement and some long rounds: in 20 to 30 s in the simulator, and in about a minute in that run.
- A saturated link idles for about 100 ms and one round trip in each 10 s, or in each 40 s if the round trip is stable and above 500 ms. The model uses 99% of the link at 2 ms, 96% at 300 ms and 1.2 s, and 79% at 4 s.
- Hosts that overload one bottleneck need synchronized clocks. With offsets of up to 1 s, the queue reached 0.8 s for 6 hosts and 1.8 s for 40. With arbitrary offsets it reached 4.1 and 4.9 s.

**Tests.** `ProducerOverloadTest.rateRecoversFromAnyRiseOfTheLatency`, whose first three cases fail without the fix, and `SendWindowTest`.

## Two attempts at a faster return, both withdrawn

Thousands of events saved in consecutive periods of 5 s after the rise, in the workload of `rateRecoversFromAnyRiseOfTheLatency`, one seed:

| Delay each way | Present | After a rise, a window of the earlier rate times the new round trip | That, and a measurement within 2 s of a queueing above 800 ms |
|---|---|---|---|
| 1.5 s | 42, 8, 4, 100, 50 | 42, 8, 4, 100, 50 | 42, 8, 4, 14, 12 |
| 0.5 to 1 s | 46, 14, 104, 125, 149 | 46, 14, 104, 150, 150 | 46, 54, 150, 150, 150 |
| 0.5 to 1.5 s | 42, 8, 37, 86, 71 | 42, 8, 37, 100, 75 | 42, 8, 10, 9, 7, and no return in 70 s |

The larger window gains little, because most of the time passes before the measurement. Measuring earlier helped one case and throttled two, for a cause that was not traced.
`ProducerOverloadTest.knownBugRateDropsUntilTheLongerPathIsMeasured` is the expected failure.

When the link then dropped to 20 KB/s, a producer had no acknowledgement for up to 16 s, with and without the attempts. That is probably the window of the long path, which had been sent already; it was not compared with 0.4.0.
