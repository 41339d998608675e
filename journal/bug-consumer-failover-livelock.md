# A consumer on a slow link left each server before its data arrived

Cases: `consumer-livelocks-on-limited-bandwidth`, `consumer-livelocks-after-failover-with-latency`. Found by an
independent, model-run test of the clients.

## Symptom

At 24 Mbit/s a consumer downloaded 90 MB and delivered no record of a 3 MB sink. At a round trip of 300 ms it stopped
for good after one failover.

## Cause

A consumer left a server after 160 ms without a complete message, and dropped the chunk when it arrived. The timeout
never grew.

## Fix

A consumer keeps a stream while an incomplete frame of its server grows. `FailoverBackoff` also doubles the time for
which it keeps an idle stream whenever it leaves one before its first chunk, up to 20 s. That time halves again after 10
to 50 s.

## Alternatives

Backoff alone would waste a window of data at each attempt, and counting bytes alone does nothing for latency. A larger
fixed timeout would slow every failover.

## Cost

A server that stops in the middle of a frame is left up to 320 ms later. After a failed failover, the next one waits at
least 320 ms. The readers of nodes are unchanged.

## Test

`SlowConsumerLinkTest`, for which the simulated network has a bandwidth limit.
