# Records within one millisecond are ordered by value

Found by an independent, model-run test of suspected losses. Case: `sub-millisecond-order`.

**Open.**

**Symptom.** Of two trades at +100 us and +900 us, the later one is taken as the first. A `latest` join matches a quote that is 700 us newer than the trade.

**Cause.** A `timestamp` is a 64-bit count of milliseconds, and input is rounded down to that. The canonical order breaks ties by the other fields.

**Why no fix remains.** The two files in which the trades exchange their microseconds are saved as the same bytes, and need different answers. So a fix must store more, or refuse more:

| Option | Objection |
|---|---|
| A finer `timestamp` | Every stored time, mark, window and custom component counts milliseconds, as does `hour + 3600000` in users' files |
| A second time type, or a hidden column with the remainder | A new type in all but name, through every client, operator and format |
| Refusing finer times | The manual's own example sends `Instant.now()`, which has microseconds |
| Refusing only ties that lost a remainder | The records may come from different producers and sources, so nothing at ingest sees both |
| Breaking ties by sequence number | Orders only one producer's records, and only if it sends them in time order |

A pipeline that needs the finer order can send it as an `int64` field, and name that second in `order_by`.

**Test.** `system-tests/known-bugs/sub-millisecond-order`, which is expected to fail.
