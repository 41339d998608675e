# Continuing an input of an earlier release shifted its lines

**Case.** `released-continuation-shifts-lines`, from an independent, model-run test.

**Symptom.** An earlier release sent a directory, and stopped at a new file when it sent it again. After the upgrade, the advised `--first-sequence` skipped the first file, so 100 new lines were rejected as retries.

**Cause.** The fix for [continuations](bug-continuation-resends-files.md) skipped complete files that the input did not list as sent. Earlier releases list none, and skip none.

**Fix.** The continuation of files without a list skips nothing, unless their fingerprint is that of one selected file.

**Cost.** If such an input was one file that has changed since, the continuation must start with that file, as in the earlier releases.

**Test.** `InputSelectionTest.continuationOfAnEarlierReleaseSkipsFilesOnlyIfItsSingleFileIsSelected`.
