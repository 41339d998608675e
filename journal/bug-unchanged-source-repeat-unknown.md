# A repeated file gets `OUTCOME_UNKNOWN` after any replacement by `b34eadf1`

**Case.** `unchanged-source-repeat-unknown`, from an independent, model-run test.

**Symptom.** `b34eadf1` sent 300,000 lines, 4,689 of them late, and changed only a filter. After the upgrade, the repeated command rejected 223,040 lines. Nothing was saved twice.

**Cause.** The fix for [unrecorded definitions](bug-unrecorded-definitions.md) assumes other formats for every source of such a pipeline. Late lines were then not derived from the stored attempts, and no checksum matched a range of both saved and late lines.

**Fix.** `produce` predicts the late lines as if the source were unchanged. The client accepts that prediction for a range only if the other lines match its checksum,
which covers their values, numbers and count. A wrong prediction leaves the outcomes unknown. This also decides files with explicit offsets after a recorded change of `time_zone`.

**Rejected.** Trusting the prediction: that release did not record which sources changed, so refused lines could count as saved again.

**Cost.** A second pass over such a file's times, and an overload of `Producer.sendParsedBatch`. Events without checksums, such as those of 0.1.0, stay unknown after such a replacement.

**Test.** `ChangedSourceRetryTest.checksumsConfirmForgottenLateLinesAfterAFormatChange`.
