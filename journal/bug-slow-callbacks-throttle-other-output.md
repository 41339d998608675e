# Slow callbacks throttled a worker's other output

**Found by** an independent model-run test, as a regression of the [send window](send-window.md). Callbacks of 0.45 to 1.35 s saturated the workers, and an unrelated filter on them got a fifth of its rate. Nothing was lost.

**Cause.** A probe's reply waits for the sender's event loop. That wait counted as queueing, so the window shrank, although only one window can be sent between two callbacks.

**Fix.** `LoopPauses` records the last eight intervals of over 100 ms in which the writers got neither a tick nor a reply. Their overlap with a probe's round trip is subtracted from its queueing, and not from the base delay, which would otherwise fall below the path's latency.

**Result.** The filter's lag after 48 s, on real processes of a busy machine, not run alternately:

| Build | Lag, s |
|---|---|
| Without the window | 7.0, 10.9, 7.4, 11.9 |
| With the window | 27.5, 34.5, 24.5 |
| With both of its fixes | 15.9, 10.0 |

The first of the two runs stayed below 5 s until its last 15 s; that rise was not investigated.

**Cost.** A real queue is not seen while the sender is paused.

**Test.** `ProducerOverloadTest.pausesOfTheSenderDoNotShrinkTheWindow` saved 62,900 of 1,000,000 events without the fix.
