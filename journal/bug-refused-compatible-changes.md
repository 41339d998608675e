# Changes that promise to keep the state were refused

**Cases.** `upgrade-replacement-refused` and `compatible-edits-refused`. An independent, model-run test of upgrades and
replacements found it.

**Symptom.** The same file could not replace a deployment of 0.1.0 without discarding open windows. Nor could the last
`float64` sum be removed, or an optional field pass a union or a join.

**Cause.** Every change in the handling of a waiting input, and in the set of awaited sources, was a conflict. Added
fields were traced only along single copies.

**Fix.** An aggregate or a threshold that stops sorting applies its waiting rows at the restore. It skips those that a
speculation has applied, and emits its held output. Meanwhile its replica answers no query for a row, since it would
deny rows that it is about to emit. A further awaited source is a longer wait. Added fields are traced to all their
originals.

**Rejected.** With another `when` as well, the rows that replicas have applied in advance would matter, so
that stays refused. The first fix was too wide in two ways, which an independent, model-run test found. It proved a threshold
monotone from ranges that its waiting rows did not have (`monotone-switch-reorders-waiting-rows`), so the plan now records whether
anything upstream has changed. And it took an added input for a longer wait, whose rows reopened closed windows
(`added-input-reopens-closed-partition`). `PartialResultsTest` has both.

**Cost.** None in steady state.

**Test.** `ChangedLogicTest`: `thresholdThatBecomesConfluentEmitsEachAlertOnce`,
`thresholdThatBecomesConfluentCountsSpeculatedRowsOnce`, `aggregateContinuesWithoutItsFloatSum`,
`readerOfALatestJoinContinuesWithAFurtherAwaitedSource`.
`ReplacementTest.thresholdThatNoLongerWaitsEmitsItsInheritedAlertsOnce`.
`PartialResultsTest.addedOptionalFieldIsTracedToItsSources`.
