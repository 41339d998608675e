# A refused `produce --first-sequence` erased another input

**Case.** `produce-first-sequence-erases-history`, found by an independent, model-run test of the clients.

**Symptom.** After a second file was refused under the numbers of the first, the first was saved twice, and the second could not be saved.

**Cause.** The history identified an input by its first sequence number, and replaced it before any line was compared.

**Fix.** The identity includes the fingerprint, so both inputs stay known. An input that has a conflict, and neither a saved nor an equal line, is removed again. An input with an equal line stays, because sending it under new numbers would duplicate that line.

**Cost.** None.

**Test.** `ProduceCommandTest.refusedFirstSequenceLeavesTheHistoryUnchanged`.
