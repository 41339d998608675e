# A revocation by name depended on two clocks

Case: `revocation-by-name-depends-on-clocks`. Found by an independent, model-run test of the operator's tools.

**Symptom.** A credential that was issued with a clock 2 minutes ahead survived `revoke --role --name`, which reported success.

**Cause.** Nodes compare the issuer's time in the certificate with the revoker's.

**Fix.** The credentials directory records the latest issue time. A revocation there takes a later one, and the name's next credential takes at least the revocation's.

**On another machine** (`remote-revocation-misses-later-clock`) the issue times are unknown, so the revocation covers the whole day of tolerated skew.
That alone would refuse the replacement. The issuer therefore reads the controllers' revocations, and the certificate names the latest one of its name,
which then does not cover it. Each further revocation takes a later time than all earlier ones.

**Cost.** Issuing calls the controllers: about 2 s more while their ports are closed, and up to 30 s while their hosts are silent. A replacement that is issued
without an answer, within a day after a revocation elsewhere, is refused; the command warns.

**Tests.** `IssuedCertificatesTest.revocationByNameFollowsAnIssueWithALaterClockAndPrecedesTheNext`,
`CredentialLifecycleTest.revocationByNameOnAnotherMachineCoversALaterClockButNotTheNextCredential`.
