# `produce` stored the fingerprint of other contents than it sent

**Case.** `produce-file-changed-after-hashing`, from an independent, model-run test of the clients.

**Symptom.** A file that was replaced during a command was saved again by the next one. One that was empty while it was rewritten was never saved.

**Cause.** The command hashed all files at its start, and opened them again later without a comparison.

**Fix.** `VerifiedFileStream` compares each 8 MiB with their hash before the parser sees them, and ends at the hashed size. A difference leaves the input interrupted.

**Rejected.** A comparison at the end of a file would follow the saving of its changed lines. Size and modification time miss a change during the read.

**Cost.** Each file is hashed a second time, on the reading thread.

**Test.** `InputIdentityTest`.
