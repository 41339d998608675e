# Records that waited for a seal got a replacement's new code

A model-run review of [a sibling](bug-earlier-condition.md) found it (`new-jar-applies-to-waiting-records`).

**Symptom.** A payment was saved under a jar that charges 1, waited for its seal, and was charged 2 by the next jar.

**Cause.** Waiting rows pass the barrier unevaluated, and the new version has only its own classes.

**Fix.** The planner marks each component whose waiting rows can reach changed code (`RESTORED_DRAINED`). A replica that has such rows at its final checkpoint cancels the switch. `--accept` lifts that. So does a correction, because a waiting record may be a further poison record. Jars that differ only in timestamps, the manifest or added classes have the same code, and now keep the earlier `parameters` too.

**Rejected.** Keeping the old class: a later record may sort before a waiting one, so the old class would have to read state that the new one has written. Refusing in the planner would also refuse pipelines in which nothing waits.

**Cost.** Under continuous input, new code behind a sort needs `--accept`. Without it, the outputs pause for a switch that is cancelled. After a correction, waiting records get the new code in every component.

**Test.** `ChangedJarTest`, `PartialResultsTest.newCodeRequiresDrainedComponentsUpstream`.

That check first missed [held output](bug-new-code-for-held-output.md).
