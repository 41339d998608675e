# Another time zone in a seal was not refused

**Case.** `changed-seal-zone-not-refused`, found by an independent, model-run test of replacements.

**Symptom.** After the zone of a source's `seal: [day]` had changed, open sessions rounded seals by the old one. Events of an open day got `WINDOW_SEALED`, and a finished day was not emitted.

**Cause.** `SourceEvolution` compares only the granularity of a seal.

**Fix.** The command compares the windows of both pipelines, and refuses another zone or offset like any other change of `seal` (`SealWindows`).

**Rejected.** Comparing `SealSpec.window` would refuse upgrades or miss their edits, because earlier releases did not store it.

**Cost.** Such a source needs another name.

**Test.** `ChangedSealWindowTest`.
