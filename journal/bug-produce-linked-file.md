# `produce` saved a linked file twice

**Case.** `produce-saves-linked-file-twice`, from an independent, model-run test of the clients.

**Symptom.** A directory with `day-1.csv` and the link `latest.csv` to it gave each record twice.

**Cause.** Files were compared with earlier inputs, but not with each other.

**Fix.** An input sends each real path once. `--new-input` sends all, and so does the repetition of an input that has done so, whose lines must keep their numbers.

**Cost.** None.

**Test.** `InputSelectionTest.linkedFileIsSentOnceUnlessTheRepeatedInputHasSentItTwice`.

## Hard links

An independent, model-run test of the clients found that a hard link still doubled the records, because it has a real path of its own.
A command now groups its files by inode and contents, and sends one link of each. Storing the others as skipped was rejected: they would count as complete even if the command then failed. Stored fingerprints are unchanged, so two links that no command names together count as two files.
The test is `InputIdentityTest.hardLinkIsSentOnceUnlessTheRepeatedInputHasSentItTwice`.

## A skipped hard link was forgotten

**Case.** `produce-forgets-skipped-hard-link`, from an independent, model-run test of the previous fix.

**Symptom.** After the link that a command had sent was deleted, the same command saved all records again through the other link.

**Cause.** The history listed the other link neither as sent nor as skipped.

**Fix.** The change that completes an input stores such links as skipped. An input that has saved nothing stores none, because its files must be sent again.

**Cost.** One fingerprint for each link.

**Test.** `InputIdentityTest.skippedHardLinkIsCompleteIfItsInputHasSavedLines`.
