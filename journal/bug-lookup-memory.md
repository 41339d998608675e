# Concurrent lookups of large records ended every gateway

Case: batch-lookup-ends-every-gateway, from an independent model-run test: 16 lookups of 50 MB each, at gateways with 512 MiB.

A lookup reserved 2 KiB for each key, but held up to 64 MiB of records and about three times their text.

`LookupMemory` now reserves each record before it is retained and each piece of text before it is written, in the pool of the sinks' reads. The size is unknown in advance, so the reservation
grows while the pool has room. Otherwise the lookup drops everything, waits for four times as much, and starts again. Waiting with a partial reservation could deadlock,
and reserving the maximum would run all lookups one at a time. Answers beyond the pool get 413, at which the Python package halves its request.

Cost: under a shortage, records are fetched again. A small gateway refuses some answers below 64 MiB that it could serve alone before.
A lookup of a few keys still uses up to 64 KiB of answers without a reservation, like the first chunk of a body.

Tests: `LookupMemoryTest`, and `test_concurrent_lookups_of_large_records_fit_the_gateway` in `python/tests/test_lookups.py`.
