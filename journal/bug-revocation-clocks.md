# A revocation by name depended on two clocks

Case: `revocation-by-name-depends-on-clocks`. Found by an independent, model-run test of the operator's tools.

**Symptom.** A credential that was issued with a clock 2 minutes ahead survived `revoke --role --name`, which reported success.

**Cause.** Nodes compare the issuer's time in the certificate with the revoker's.

**Fix.** The credentials directory records the latest issue time. A revocation there takes a later one, and the name's next credential takes at least the revocation's.

**Limit.** Issuing is offline, so a revocation on a machine without that directory cannot tell an earlier credential with a fast clock from a later one. The command says so.
Covering a whole day of skew was not built: it would refuse the replacement that the manual says to issue.
`remote-revocation-misses-later-clock` is expected to fail.

**Cost.** None.

**Test.** `IssuedCertificatesTest.revocationByNameFollowsAnIssueWithALaterClockAndPrecedesTheNext`.
