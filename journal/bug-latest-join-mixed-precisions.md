# A latest join of mixed precisions depended on other keys

Found by an independent, model-run test. Case: `latest-join-mixed-precision-depends-on-other-keys`.

**Symptom.** With `order_by: [event_time, revision]`, a payment matched revision 1 instead of 3 if a payment of another currency sorted between the two rates.

**Cause.** The sort compares the rounded time, the revision and then the exact time. `SortedLatestRows` compared the exact time first, so it took a stored row for a later one from a version in arrival order. That happened only if the two rows arrived in different chunks, so other keys and spilling could decide it.

**Fix.** From the rules V5, both use `RowOrder.appendExactTimes` over the rounded keys. An upgrade replaces a pipeline with a latest join in whose order another key follows a time of mixed precisions.

**Cost.** None.

**Test.** `LatestJoinTimeTest.recordsOfAnUnrelatedKeyChangeNoMatch`, for the join and the `lookup` of a stream.
