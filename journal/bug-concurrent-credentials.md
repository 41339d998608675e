# Concurrent `credentials` commands failed

Case: `parallel-credential-issue-fails`. Found by an independent, model-run test of the fix for [revocation clocks](bug-revocation-clocks.md).

**Symptom.** With 12 concurrent commands, about one in a hundred exited with "no such file or directory".

**Cause.** Each read and replaced `latest-issue-time` without a lock, through one temporary name. `node-certificates`, `revocations` and `ca.pem` had the same race, and could lose a record.

**Fix.** `CredentialsLock` holds a file lock during each of these updates. Unique temporary names alone would have left the lost records.

**Cost.** Concurrent commands wait for each other's fsyncs.

**Test.** `IssuedCertificatesTest.concurrentIssuesAndRevocationsAreAllRecorded`.
