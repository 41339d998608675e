# Steps starved an operator's seal

A model-run review suspected it, and a simulation confirmed it: at 1.5 s for each commit, `sealflow seal` lost against 24 steps of another source, until jitter let it through.

**Cause.** As for [membership changes](bug-slow-membership-changes.md): the next step was proposed before the retry, which conflicted again.

**Fix.** No step is proposed while such a seal is pending. Overlapping seals then starved the steps, as an independent, model-run test of this fix suspected
and a simulation confirmed. So seals that arrive meanwhile form the next batch, and a step is proposed between two batches.

**Cost.** A step waits for the commits of one batch.

**Test.** `SlowCommitTest.operatorSealsASourceBetweenContinuousStepsOfAnother`, `.stepsContinueBetweenOverlappingSealsOfAnOperator`.
