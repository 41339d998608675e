# A saved CSV body was refused after a similarly named field was added

An independent, model-run test of the clients suspected it.

**Symptom.** A body with the ignored column `score` was saved, and a replacement added `scores`. The retry got 400, which means that nothing is saved. A repeated `produce` failed too.

**Cause.** The header was judged only by the present definition, under which the column is a misspelling.

**Fix.** If the text starts at a number of an earlier definition, and an earlier schema accepts its header, each row counts as malformed by itself, as in JSON Lines. It is then saved, unknown or rejected according to its number.

**Cost.** A gateway parses a retry of an earlier definition twice. Such a header starts a session for a member even if the answer is 400.

**Test.** `ChangedSourceRetryTest.csvRetryIsReadAfterASimilarlyNamedFieldIsAdded`.
