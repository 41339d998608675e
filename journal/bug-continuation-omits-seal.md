# A continued file did not seal behind its first lines

**Case.** `produce-continuation-omits-seal`, from an independent, model-run test of the clients.

**Symptom.** After a corrected file was sent with `--first-sequence` and `--max-lateness`, a window stayed open.

**Cause.** Lines that the uncorrected file had saved belong to no attempt of the new input, and advanced no seal.

**Fix.** Those that are confirmed as saved count for the seal at the end. The seals between blocks still depend only on the files and the stored input.

**Cost.** None.

**Test.** `ProduceCommandTest.continuationSealsBehindTheEqualLinesOfTheEarlierInput`.
