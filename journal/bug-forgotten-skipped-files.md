# A command that skipped all its files forgot them

**Case.** `produce-repeat-forgets-skipped-files`, from an independent, model-run test of the clients.

**Symptom.** With a full history, `produce` skipped every file of a directory. The same command then saved them all again.

**Cause.** Its input evicted the one that had sent the files. The next command removed it as having saved nothing, and with it the only record of those files.

**Fix.** The skipped files of a removed input stay in the history, as an input without lines, until a later input lists them all.

**Cost.** Such a command can count as one of the 256 remembered inputs.

**Test.** `InputSelectionTest.commandThatSavesNothingKeepsItsSkippedFilesInAFullHistory`.
