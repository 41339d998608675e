# A higher latency with jitter throttled producers

**Found by** an independent model-run test, as a regression of the [send window](send-window.md). A client used 30% of its link. When its round trip rose from 10 ms to 300-600 ms, its rate fell to 11% and stayed there. Nothing was lost.

**Cause.** The base delay was the least one so far, and rose only after 12 rounds with a steady delay. With jitter the delay was never steady, so it counted as queueing and held the window at its minimum of 16 KiB.

**Fix.** A delay that remains at the minimum window cannot be reduced by this connection. After each 12 consecutive rounds below twice the minimum, `BaseDelay` takes their least delay as its estimate. Larger windows are not affected.

**Result.** On real processes, the four periods of 15 s after the rise saved 15,900, 56,700, 36,700 and 36,800 of about 36,800 offered rows each (one run). The median acknowledgement ended at 534 ms.

**What remains.** The estimate still rises by at most 600 ms. A connection cannot tell the path's delay from a queue that others keep, so without the bound, connections would raise each other's estimates without limit.
The other cases are under "Costs" in [send-window.md](send-window.md).

**Test.** `ProducerOverloadTest.windowGrowsAgainAfterTheLatencyHasRisenWithJitter` saved 69,000 of 500,000 events without the fix.
