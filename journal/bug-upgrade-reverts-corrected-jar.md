# The automatic upgrade took a corrected jar away from its shard

**Found by** an independent, model-run review of [the upgrade](bug-outdated-rules.md). Shown in the simulator.

**Symptom.** A shard ran a corrected jar whose switch had been cancelled. After the upgrade it ran the faulty jar again, without notice.

**Cause.** The upgrade deploys the files of the active version, and a correction is not among them.

**Fix.** No upgrade starts while a shard has a correction. The status has the problem `outdated_rules` and asks for that jar.

**Rejected.** Giving all shards the corrected jar would complete a switch that was cancelled, perhaps because the jar cannot read their state.

**Cost.** Such a deployment needs one `deploy --replace`.

**Test.** `PoisonRecordTest.ruleUpgradeKeepsACorrectedJar`.
