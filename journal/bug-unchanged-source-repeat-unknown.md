# A repeated file gets `OUTCOME_UNKNOWN` after any replacement by `b34eadf1`

**Case.** `unchanged-source-repeat-unknown`, from an independent, model-run test. Open.

**Symptom.** `b34eadf1` sent 300,000 lines, 4,689 of them late, and changed only a filter. After the upgrade, the repeated command rejected 223,040 lines. Nothing was saved twice.

**Cause.** The fix for [unrecorded definitions](bug-unrecorded-definitions.md) assumes other formats for every source of such a pipeline. Late lines are then not derived from the stored attempts, and no checksum matches a range of both saved and late lines.

**Attempts.** None. That release did not record which sources changed, so deriving the outcomes could count refused lines as saved again.
