# A record could be skipped in only one component of a stage

Case: `skip-record-ignores-second-component`, from an independent, model-run test of the running system.

**Symptom.** One record stopped two fused components in turn. The second `skip-record` exited with 0, and the shard stayed stopped.

**Cause.** An id has no component, and the controller took an earlier decision with that id for a repeated request.

**Fix.** A current stop with the id always gets a decision. Adding the component to the id would also work, but would change the ids in stored alarms and scripts.

**Test.** `PoisonDecisionTest.skippedRecordCanAlsoBeSkippedInASecondComponent`.
