# Steps starved an operator's seal

A model-run review suspected it (`D12`), and a simulation confirmed it: at 1.5 s for each commit, `sealflow seal` lost against 24 steps of another source, until jitter let it through.

**Cause.** As for [membership changes](bug-slow-membership-changes.md): the next step was proposed before the retry, which conflicted again.

**Fix.** No step is proposed while such a seal is pending.

**Cost.** A step waits for up to two commits.

**Test.** `SlowCommitTest.operatorSealsASourceBetweenContinuousStepsOfAnother`.
