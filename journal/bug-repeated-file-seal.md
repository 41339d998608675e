# A repeated `produce --max-lateness` advanced no seal

An independent, model-run test of the clients suspected it.

**Symptom.** After a string field had become optional, repeating a saved file left its windows open.

**Cause.** Any changed format excluded all lines from the seal, even if their times were unchanged.

**Fix.** A line that is known to be saved counts, unless the format of the seal's own time field has changed.

**Cost.** None.

**Test.** `ChangedSourceRetryTest.repeatedFileAdvancesTheSealAfterAStringBecomesOptional`.
