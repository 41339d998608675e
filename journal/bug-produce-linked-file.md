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
