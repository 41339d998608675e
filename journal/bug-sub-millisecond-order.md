# Records within one millisecond are ordered by value

Found by an independent, model-run test of suspected losses. Case: `sub-millisecond-order`.

**Fixed** by [microsecond timestamps](timestamp-precision.md), once a new type was allowed. The rest describes the attempts without one.

**Symptom.** Of two trades at +100 us and +900 us, the later one is taken as the first. A `latest` join matches a quote that is 700 us newer than the trade.

**Cause.** A `timestamp` is a 64-bit count of milliseconds, and input is rounded down to that. The canonical order breaks ties by the other fields.

**Why no fix remains.** Two constraints were set: no new type, and no refusal of microsecond times, because the manual's example sends `Instant.now()`. Programs that follow a released manual must also keep their results.

An earlier version of this argument had a gap. It called a hidden column with the remainder "a new type in all but name". Such a column needs no type that users see, so that objection was only one of cost. The argument without the gap:

1. Take two inputs in which two records exchange their microseconds. The records come from different producers, so no sequence number or arrival order relates them. Both inputs must be accepted, and need different answers. A fix must therefore store the remainder and order by it.
2. Both released manuals define a `timestamp` as UTC milliseconds, and that of b34eadf1 says that input is rounded down. So `order_by: [event_time, trade_id]` orders the trades of one millisecond by `trade_id`, and a trade matches a quote of its own millisecond. Ordering by the remainder changes both results for an unchanged file and input. For the join, the case and the manual demand different rows for the same input.
3. So the file must choose, for each field, between times that are rounded and times that are not. The two differ in their values, their order and their equality: that choice is a second type.
4. Even with the old results given up, a hidden column is incomplete. A custom component reads, stores and emits a time as one `long` of milliseconds, and `sendBatch` sends one. The remainder cannot pass through them without a wider type in their API.

| Partial remedy | Why it is none |
|---|---|
| Refusing only ties that lost a remainder | It refuses ordinary `Instant.now()` input, and nothing at ingest sees the records of two sources |
| Breaking ties by sequence number | Orders only one producer's records, and makes results depend on how input is divided among producers |
| Ordering by the remainder only after `order_by` and the input | The join still matches the newer quote, and step 4 applies |

**The attempt.** A prototype gave each source an optional last column with the nanoseconds within the millisecond, filled it in the file reader, and appended it to each `order_by` whose inputs all had it. It did not hide the column from sinks. `sealflow run` gave these results, with times in microseconds after 10:00:

| Input | Without the remainder | Prototype |
|---|---|---|
| The case | The later trade is first; both trades match one quote | As the case expects |
| A trade from a source with whole milliseconds, at 0; the only quote at 300 | They match, as the manual defines | The trade has null right fields, although both times are written as equal |
| The case's quotes through an aggregate by symbol and time, then the join | The trade at 100 matches the bid of 500 | The same: the group has no remainder |

It was discarded. The second row breaks a pipeline that follows the manual, and so would every trade that was saved before the upgrade or sent by `sendBatch`. The third leaves the bug behind every component that emits a time, so two joins of one pipeline disagree. Making the remainder part of the group would split the groups that the manual defines.
Retries were not run. A digest with the remainder would turn a retry whose times differ only within a millisecond into `SEQUENCE_CONFLICT`; one without it would acknowledge an order that was not saved.

A pipeline that needs the finer order can send it as an `int64` field, and name that second in `order_by`.

**Test.** `TimestampPrecisionTest`.
