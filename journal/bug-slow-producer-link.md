# A producer on a slow link counted as silent, and timed out while it progressed

Cases: `producer-livelocks-on-limited-bandwidth`, `produce-times-out-while-progressing`. Found by an independent,
model-run test of the clients.

## Symptom

At 4 Mbit/s `produce` sent 60 MB for a file of 3 MB and failed. At 32 Mbit/s it failed after 727,000 saved records, and
blamed unreachable replicas.

## Cause

Heartbeats waited behind an append that took more than 3 s. The replicas had the log recovered, and the writer sent its
whole window again. Separately, a request's timeout included its wait behind a million earlier events.

## Fix

A replica counts the growth of an incomplete frame as contact with the writers of that connection, for at most the 32
MiB that can precede a heartbeat. It answers `RECEIVING`, so the writer neither rolls off it nor retransmits. A writer
sends a heartbeat when it opens, which tells the replicas its connection. A request's timeout starts no earlier than the
previous outcome, and `close` waits while events are being saved.

## Alternatives

Plain acknowledgements instead of `RECEIVING` would cause retransmissions, because they show no progress. A smaller
buffer only lowers the rate at which the timeout strikes. Neither was built.

## Cost

Behind a backlog that is being acknowledged, an outcome can take longer than the timeout. A closed producer that shares
a saturated connection is noticed up to 32 MiB later.

## Test

`SlowProducerLinkTest`.
