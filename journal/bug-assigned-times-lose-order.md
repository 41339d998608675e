# Assigned times lost the order of sending

Found by an independent, model-run test. Cases: `assigned-times-tie-behind-seal` and `assigned-millisecond-times-lose-send-order`.

**Symptom.** A card was blocked and then unblocked, and stayed blocked. Both events had one time, so their fields decided.

**Cause.** `TimeAssigner` advanced only up to 100 ms beyond the clock. It stood still behind a seal or a predecessor that was further ahead, and gave all events of a key that was sealed ahead that key's sealed time. With `precision: ms`, it gave a whole batch one time.

**Fix.** The limit is now on the rate: each event takes one unit from a credit of 100 ms, which the clock replenishes. Keys that are sealed ahead count on from their seals, and a successor continues after the saved times. The rules V5 refuse `precision: ms` for an assigned field.

| Option | Result |
|---|---|
| A key's seal advances the times of all keys | Keeps one order, but a key that is sealed a day ahead would delay every other key's updates by a day |
| A last time for each key | Unbounded under a seal of a range. One entry for each sealed time suffices |
| A millisecond for each event, without a limit | Above 1,000 events a second, the times leave the clock for good |
| Refuse deployed fields in milliseconds too | Their precision cannot change, so the upgrade would hold their sources for nothing |

**Limit.** A field that 0.4.0 deployed in milliseconds keeps the order only up to 1,000 events a second, in bursts of 100 (`TimeAssignerTest`, an expected failure). A successor knows the saved times only to the granularity of the source's seal, and only the greatest of those of keys that are sealed ahead.

**Cost.** A few comparisons for each event; not measured.

**Test.** `AssignedTimeTest.timesOfEachKeyAscendUnderSealsAheadAndSuccessors`, `AssignedFieldTest` and `TimestampPrecisionTest.assignedTimeThatWasDeployedInMillisecondsStaysValidInAnUpgrade`.
