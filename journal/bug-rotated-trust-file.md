# After a rotation, HTTP clients still trusted the retired authority

Found by an independent, model-run test of the operator's tools. Case: `rotation-leaves-old-authority-trusted`.

**Symptom.** A client with the `ca.pem` of step 3 accepted a server with the old `node.pem`.

**Cause.** During a rotation the file had both authorities, and nothing said to distribute it again.

**Fix.** It has only the new one, as the clients' new credentials do. `admin.pem` must trust both until the end, so the last step says to replace its copies.

**Cost.** An HTTP client that reads `credentials/ca.pem` in place refuses a gateway until that has restarted in step 2.

**Test.** `IssuedCertificatesTest`.
