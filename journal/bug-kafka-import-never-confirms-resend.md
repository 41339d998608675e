# A restored cluster stayed unhealthy beside an import without seals

Found by an independent model-run test.

**Symptom.** After a restore, `kafka import --no-seal` had saved every record, but the status still waited for its producer to resend.

**Cause.** A producer of a sealed source confirms its resend by a seal, by recent event times or by `flushAutoSeal()`. This import does none of these, and neither does an idle partition of any import.

**Fix.** Each partition calls `flushAutoSeal()` once it has passed the end that it had at the start. No lost record lies beyond that.

**Cost.** One more request for the end offsets at a start.

**Test.** `KafkaImportRestoreTest.importWithoutSealsConfirmsThatItHasNothingToResend`.
