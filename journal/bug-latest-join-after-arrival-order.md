# A `latest` join lost its newest record when it left arrival order

**Case.** `upgraded-latest-join-loses-newest-record`, found by an independent, model-run test of upgrades and replacements.

**Symptom.** Release 0.1.0 stored the right record of 10:30. After the upgrade, one of 10:05 replaced it, and a left record of 11:00 got that. Removing `force_order` did the same.

**Cause.** The join assumed that each sorted right record follows the stored one. State from arrival order can be ahead of the seals.

**Fix.** A stored row that sorts after a new one is kept beside it, until a right record reaches it (`SortedLatestRows`). A left record gets the one that its own position selects. Deployments under earlier rules are unchanged, so they reproduce their output.

**Rejected.** Keeping only the newer row would give a left record of 10:10 the row of 10:30, which neither order does. Refusing the switch would leave upgraded joins in arrival order, or cost all their state.

**Limit.** A left record that precedes the stored row and all new ones still gets the stored row, as in arrival order. The rows before it were overwritten, and their input may be truncated, so no fix can return the right one. `ChangedJoinTest.latestJoinMatchesNoLaterRowThatItStoredInArrivalOrder` is expected to fail.

**Cost.** One comparison for each right record; not measured.

**Test.** `ChangedJoinTest.latestJoinSortsNewInputAroundTheRowsThatItStoredInArrivalOrder`.
