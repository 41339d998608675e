# Clients accepted a revoked `node.pem`

Found by an independent, model-run review of the manual.

**Symptom.** A server with a revoked node credential passed the verification of Java and HTTP clients.

**Cause.** Only nodes learned of revocations. Clients trusted whatever the authority had signed.

## Fix for Java clients, commands and `dashboard`

A node reports its revocations in its hello, and again when they change. A client waits for a majority of the controllers when it connects, and
also reads `credentials/revocations`. A revoked server can report too, so a report counts only against credentials that were issued no later than the
reporter's. The authority signs that time, and a replacement is later than what it replaces.

A sibling: a client believed the first server that called the client's own credential revoked, before it had checked that server, and stayed
disabled. It now checks the server first, and needs two refusals while any node accepts it.

## Fix for HTTP clients

An HTTP client decides from its `ca.pem` and the server's chain alone. A revocation changes neither, so no fix can do without a new file for the client.

| Option | Outcome |
|---|---|
| A node exits if its credential is revoked | Not built. It passes the reproduction, but the holder of a leaked key runs any server |
| A revocation list | Not built. Clients ignore it unless they are configured for it, and it expires |
| A unique DNS name in each node certificate, which a name constraint in `ca.pem` excludes | The first fix. Java ignores the constraints of a trust anchor (`java-http-client-accepts-revoked-node`), and certificates of earlier releases have no such name |
| An intermediate issuer for each node credential, whose key is discarded | Chosen. `ca.pem` has the authority until the first revocation, and then self-signed copies of the valid issuers. Earlier copies of the file keep working |

That also excludes a credential of an earlier release. While another such credential was in use, the file at first kept the authority, so Java still
accepted the revoked one (`released-credential-keeps-revoked-node-trusted`). `revoke` now certifies the key of each such credential under a new issuer. The chain
travels with the revocations, and the node presents it over HTTPS. It keeps the serial number, so a later revocation covers both. The name constraints are gone.
The chains have their own file, so that `revocations` keeps its released format.

**Cost.** Each handshake verifies one more signature. After a revocation, each new node credential needs a new `ca.pem`. Connecting takes up to 1 s longer while most controllers are silent. A hello grows by 33 bytes for each revoked certificate.

**Test.** `TransportSecurityTest`, `IssuedCertificatesTest`, `CredentialLifecycleTest.nodesWithoutARecordedIssuerServeClientsWhoseTrustFileLacksTheAuthority`.
