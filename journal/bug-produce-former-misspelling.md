# A repeated `produce` confirmed lines that it had rejected as misspelt

**Case.** `produce-repeat-confirms-misspelled-records`, from an independent, model-run test of the clients.

**Symptom.** 3,000 lines were rejected for the key `refunds` beside the absent field `refund`. After a replacement had added that key as a field, the repeated command reported 1,976 of them as already saved.

**Cause.** A log remembers 1,024 gaps. For unchanged files, older ones are derived from a row's values and the earlier schema, which do not show a rejection for a key's name.

**Fix.** The JSON parser notes each row with an added field whose name resembles that of an absent one. If the row's number was used between the additions of those fields, and its outcome is forgotten, it is rejected with `OUTCOME_UNKNOWN`.

**Rejected.** Treating every added field as a changed format would make lines unknown that were saved. `INVALID_EVENT` would be false for 0.1.0, which saved such lines.

**Cost.** None for input without an earlier definition.

**Test.** `ChangedSourceRetryTest.forgottenMisspellingsAreNotConfirmedAfterTheirKeyBecomesAField`.
