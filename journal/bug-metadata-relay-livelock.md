# A relay's subtree never caught up with the metadata

**Found by** a model-run test of `main` on 500 machines ([table](where-the-time-goes.md)).

## How it showed

A quarter of one zone, 39 nodes, stayed at one metadata version from about second 100 until the load ended at second 170. Their workers applied no step and reported no delay.
Afterwards 11 of 16 new consumers failed with "the cluster did not answer within 30000 ms".

## Cause

Each roll or trim rewrites a log's whole record, and the producer's digests make that about 17 KB. Rebalancing changed about 100 records a second, and a snapshot of 2,100 logs had over 35 MB. Four faults then met:

| Fault | Effect |
|---|---|
| The history held 16 MiB for all scopes together | About five seconds |
| A snapshot was replaced once the history no longer covered it | A transfer of more than five seconds started again for ever |
| A relay that was reading a snapshot still reported a working path | Its followers stayed, and became as stale |
| Up to 8 MiB of updates queued ahead of a heartbeat's answer, and whatever had not arrived after 250 ms was sent again | A slow link carried mostly duplicates. In the simulator, a link of twice the needed rate fell behind without end |

Consumers also received the digests, which they never read.

## Fix

- The history keeps what a subscriber needs, up to three times the snapshot's size beyond its usual limit. Only large metadata can therefore take more memory.
- A node that reads a snapshot tells its followers that its path is broken.
- At most 512 KiB of updates are unacknowledged, and the resend timeout grows with them. A follower acknowledges every 128 KiB. One of release 0.4.0 does so only with its heartbeat, which limits it to 1 or 2 MB/s.
- Records for clients have no digests.

**Wrong guess:** that the longer history would be enough. The test still failed, with the link full of duplicates.

**Not done:** nodes still receive the digests of every log, although only a segment's three replicas need them. Leaving them out needs another way to start a replica.

## Test

`MetadataRelayTest`. Its three cases fail without the fix.
