# The advised `--first-sequence` sent skipped files again

**Case.** `produce-continuation-resends-skipped-files`, from an independent, model-run test of the clients.

**Symptom.** One file was complete and a second interrupted. For their directory, `produce` skipped the first and advised `--first-sequence`. With that option it sent the first too, so all lines shifted and 100 records were saved twice.

**Cause.** A continuation skipped only what the interrupted command had skipped.

**Fix.** It also skips the files of complete inputs with lower numbers, unless the continued input has sent them.

**Cost.** None.

**Test.** `InputSelectionTest.continuationSkipsOnlyTheFilesOfEarlierInputsThatItHasNotSent`.
