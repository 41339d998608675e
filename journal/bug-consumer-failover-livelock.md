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

## Links of 2 Mbit/s or less

An independent, model-run test found the livelock again behind a token bucket: at 512 kbit/s, a consumer downloaded 7.5 MB for 9,339 of 20,000 records, which are 2 MB.

**Cause.** A frame counted as growing only when a TLS record of 16 KiB was complete, and had to grow every 320 ms. One record or one retransmission takes that long there. The server that was left still sent its window, which lengthened the next server's gaps.

**Fix.** `SocketByteCounter` counts bytes ahead of TLS, also for an ingest node that waits for a slow producer. And each further tick in which one frame grows adds 320 ms to the time for which any stream of that client may be idle, up to 20 s.
The same consumer then got all records for 2.3 MB.

**Cost.** A consumer on a slow link leaves a dead server later, by about four times the duration of its last frames. A link that carries a frame within 80 ms is not affected.

**Not built.** A smaller first window would bound the waste of a wrong failover, but cost every consumer round trips. So calls to a node can still wait behind 4 MiB of its records.

**Test.** The cases of `SlowConsumerLinkTest` with stalls. `SocketByteCounterTest`.

## One slow replica

An independent, model-run test found a regression of that fix: when one replica's link carried 16,000 bytes/s, a consumer got no record for 6 to 24 s, although two replicas were fast.

**Cause.** Any frame that grew kept the stream, so a server's slow link counted as the consumer's. Probes cannot distinguish the two, because their replies are small. Only a transfer from another server can.

**Fix.** A transfer is slow after 640 ms. `SlowLinkDetector` lets a consumer leave the first server with a slow transfer. The longer timeouts apply only to the next servers, and to the first one if another is slow too. They end when all streams are fast again.
A consumer's window on a new stream starts at 256 KiB and grows by the bytes that arrive. This is the smaller first window that was rejected above.

**Failed attempts.** With the full first window, the one failover on a slow link downloaded a 2 MB sink twice (4.07 MB). Limiting only the stream's share of the window changed nothing, because a stream borrows up to 2 MiB.

**Cost.** A consumer whose own link is slow discards one window each time that the link becomes saturated. A new stream needs up to four more round trips to reach its full window.

**Test.** `SlowConsumerLinkTest.leavesEachSlowReplicaWhileTheOthersAreFast`. Without the fix, a burst took 25 to 200 s; the limit is 4 s.

## Two slow replicas

A model-run review of that fix found that a second slow server counted as proof of a slow link. In the simulator, a burst then took 26 to 217 s although the third replica was fast.

**Fix.** While exactly two servers have been slow, the logs of a slow transfer move to a third replica that has reported their next entries. That trial is repeated only after the target has delivered entries quickly, so a slow link or a silent target causes one more failover and no livelock.

Merely raising the detector's count to three was rejected: the choice of a server prefers the first replica, so the consumer would alternate between the two slow ones.

**Cost.** A consumer whose own link is slow discards up to one more window.

**Test.** `SlowConsumerLinkTest.findsTheOnlyFastReplica` failed without the fix. It was not run on real processes.
