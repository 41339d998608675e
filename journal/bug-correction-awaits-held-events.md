# The deployment of a corrected jar waited for held events

Case: `corrected-jar-fails-on-held-source`, from an independent, model-run test.

**Symptom.** An upgrade held a source because a stopped shard prevented the switch of rules. `deploy --replace` with the corrected jar then failed with "no progress".

**Cause.** Before the barrier, the client waits until all saved events are processed. Held events are processed only after it.

**Fix.** The status names the read limit of each held log. That wait ends at those limits, and expects no further step of a held source. Other callers still wait for held events.

**Rejected.** Omitting the wait while a source is held: a long backlog would then exceed the timeout of the barrier, and pause all outputs meanwhile.

**Cost.** `SourceStatus.readLimits`, of feature level 5, which every replacement requires.

**Test.** `PoisonChangeTest.correctedJarReleasesAHeldSource`.
