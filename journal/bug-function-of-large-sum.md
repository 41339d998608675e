# A function of a large sum stopped all replicas of a shard

Found by an independent, model-run test of placement. Case: `function-of-large-sum-stops-shard`.

**Symptom.** With `least(sum(debit), sum(credit)) >= 1000`, two valid events stopped the shard with "a component that cannot fail failed", again at each restart.

**Cause.** The planner takes `least`, `greatest`, `sign` and casts from `int64` as unable to fail, and plans no error output. They overflowed on a sum above 64 bits.

**Fix.** In a threshold's `when`, `WideFunctionEvaluator` computes them in 128 bits. That also resumes a stopped deployment. An earlier deployment that has an error output keeps the overflow, which it may have committed.

**Rejected.** Planning an error output. A stored plan has none, and a stopped shard reaches no barrier at which it could get one.

**Cost.** None for other conditions.

**Tests.** `ThresholdFailureTest.functionOfASumAbove64BitsIsExact` and `deployedPlanWithAnErrorOutputKeepsItsOverflow`.
