# Concurrent lookups of large records ended every gateway

Case: batch-lookup-ends-every-gateway, from an independent model-run test: 16 lookups of 50 MB each, at gateways with 512 MiB.

A lookup reserved 2 KiB for each key, but held up to 64 MiB of records and about three times their text.

`LookupMemory` now reserves each record before it is retained and each piece of text before it is written, in the pool of the sinks' reads. The size is unknown in advance, so the reservation
grows while the pool has room. Otherwise the lookup drops everything, waits for four times as much, and starts again. Waiting with a partial reservation could deadlock,
and reserving the maximum would run all lookups one at a time. Answers beyond the pool get 413, at which the Python package halves its request.

Cost: under a shortage, records are fetched again. A small gateway refuses some answers below 64 MiB that it could serve alone before.

Tests: `LookupMemoryTest`, and `test_concurrent_lookups_of_large_records_fit_the_gateway` in `python/tests/test_lookups.py`.

## Many waiting requests

An independent model-run test ended a gateway of 512 MiB with 2,500 lookups of 240 keys that waited for a `complete_before`.

**Cause.** Small requests reserved nothing, which is safe only under the 64 permits, and lookups take none. A request that waited for a permit also held its first 64 KiB, whatever its kind.

**Fix.** Every lookup reserves its keys and its first answers; small ones have a pool of their own, and then queue with the large ones. That wait counts as part of `wait_ms`, so a queue of waiting lookups ends together.
`RequestAdmission` counts what any request holds before that, and answers 503 beyond its share. Lookups, reads, events and other writes have separate shares, so that none blocks the seal that it waits for.

**The fix blocked plain lookups.** An independent test of it let 1,200 lookups of one key wait for 30 s. They filled both pools, and a lookup without a requirement waited 28 s behind them.
A lookup that may wait beyond the default second now moves to a third pool. If that is full, at about 500 such lookups in 512 MiB, it waits only for that second.

**Cost.** A gateway of 512 MiB admits about 160 lookups and 320 uploads with bodies of 64 KiB or more at a time, and thousands of small ones. Connections have [a limit of their own](bug-gateway-connections.md).

**Tests.** `test_waiting_requests_of_many_connections_fit_the_gateway` and `test_long_waits_block_no_other_lookup` in `python/tests/test_lookups.py`.

## Sixteen large records

An independent model-run test looked up 16 records of 5,000,000 characters. The reply exceeded a frame and was never delivered, or ended all three workers of 512 MiB, because the client hedges.

**Cause.** A replica read 16 keys before it checked the size of its reply. That fits a message for events, but a sink's record may be eight times as large.

**Fix.** A read of several keys ends as soon as its values exceed the reply's limit, and the replica then reads one key at a time. Sizing the read by the store's largest value was rejected: that reads the index of each new file on the event loop.

**Cost.** One large record of such a reply is read twice.

**Test.** `TableMemoryTest.replyEndsWithTheFirstLargeRecordBeyondItsLimit`.
