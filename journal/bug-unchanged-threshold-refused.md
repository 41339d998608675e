# An unchanged threshold was refused

An independent, model-run test of replacements found it (`unchanged-threshold-refused`).

**Symptom.** Every replacement was refused if a threshold had only filtered aggregates, and its `when` read the current record or could fail.

**Cause.** Such a threshold sees all rows, which is the condition `TRUE`. `ConditionImplication` did not know that every condition implies it.

**Fix.** It does now, at no cost.

**Test.** `PartialResultsTest.unchangedThresholdThatSeesAllRowsIsKept`.
