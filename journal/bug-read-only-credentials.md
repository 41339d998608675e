# Issuing a credential needed a writable credentials directory

A model-run review of the fix for [revocation clocks](bug-revocation-clocks.md) found this regression.

**Symptom.** With `authority.pem` on a read-only mount, `credentials --role consumer --output FILE` failed. It worked in `b34eadf1`.

**Cause.** Each issue took the directory's lock and recorded its time.

**Fix.** If the file system refuses a record, the command logs what follows from that, and issues the credential.

**Cost.** A revocation by name then orders such a credential by the clock, as `b34eadf1` did.

**Test.** `IssuedCertificatesTest.issuesACredentialIfTheDirectoryCannotBeUpdated`.
