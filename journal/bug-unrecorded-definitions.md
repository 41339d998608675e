# Rejected lines counted as saved after `b34eadf1` had widened a bound

A model-run review of the fix for [changed sources](bug-retry-after-changed-source.md) derived it from the code.

**Symptom.** `b34eadf1` refused each tenth line of a file, and then deployed a wider `max`. After the upgrade, a repeated `produce` counted the lines whose refusals were forgotten as already saved.

**Cause.** For immutable input, a forgotten outcome is derived from the record and the source's definition. That release replaced a definition without keeping it.

**Fix.** A source records whether that release has replaced its pipeline. If so, a number of an earlier release whose refusal or gap may be forgotten counts as saved only after a comparison, which now spans requests for immutable input too. It advances no seal.

**Rejected.** Demanding a comparison after every upgrade: events of 0.1.0 have no checksums, so ordinary repetitions would become unknown.

**Cost.** In such a cluster, a range with a forgotten refusal that the present definition does not reproduce gets `OUTCOME_UNKNOWN` as a whole. On real processes, that was 291,358 of 300,000 lines for the widened source, and none for an unchanged source beside it. An unchanged source with late lines [needed another fix](bug-unchanged-source-repeat-unknown.md). `Source` has a new component.

**Test.** `UnrecordedDefinitionTest`.
