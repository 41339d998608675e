# `produce` saved the unchanged files of a directory again

**Case.** `produce-directory-repeat-duplicates`, found by an independent, model-run test of the connectors.

**Symptom.** A repeated `produce SOURCE DIRECTORY` saved every record twice if a file had arrived, or if the first command had written `rejected.jsonl` there.

**Cause.** An input was known only by one hash of all its files.

**Fix.** Each input also stores the hashes of the files that it sent and skipped. A command skips the files of complete inputs, and fails for those of an interrupted one. A repetition skips what the original skipped, so its lines keep their numbers. A directory excludes the file of `--rejected`.

**Rejected.** One input for each file: a directory of 257 files would exceed the history. Storing only sent files: a growing directory would forget its first file after 256 commands. Each skipped file is stored only with the latest inputs, so the history stays linear.

**Cost.** `ProducerInputs.Input` has a new component, of up to 0.6 MB for each name. A command with more than 32,768 files needs `--new-input`. An input of several files that an earlier release has sent is still known only as a whole.

**Tests.** `ProduceCommandTest.unchangedFileIsSavedOnceInAnyCombinationOfFiles`, `.directoryExcludesTheFileOfRejections`, `InputSelectionTest`.
