# A `float64` sum overflowed to infinity without an error

**Found by** an independent, model-run test of the core.

**Symptom.** `sum` and `avg` of two values of 1e308 were `Infinity`, and `errors` was empty. The operator `+` reports `OVERFLOW` for the same values.

**Cause.** `FloatSumAccumulator` had no overflow check, and the planner gave such a component no output to `errors`.

**Fix.** Under rules V3, a flag in the state records that an addition of finite values was infinite. Every later read of that sum or average fails with `OVERFLOW`,
in final, running and sliding aggregates and in thresholds. An infinite argument is no overflow. Deployments of earlier releases replay without the check, and
`RuleCorrections` switches them to V3. Their stored state does not tell why a sum is infinite, so one that overflowed before the switch is still emitted.

**Cost.** One bit for each sum, and one automatic switch for each upgraded deployment with such a sum. A threshold with one also reads the rows that its `FILTER` excludes.
It now needs an order even for `sum(x) IS NOT NULL`, because the order decides which records fail. An average fails with its sum, even if the exact mean is finite.

**Tests.** `BuiltInTest.floatSumFailsAfterAnOverflow`, `RuleUpgradeTest.floatSumOverflowFailsOnlyAfterTheSwitch`.
`RuleUpgradeTest.deploymentWithRightResultsStays` had a `float64` sum, which now must switch. It has a running `int64` sum instead.
