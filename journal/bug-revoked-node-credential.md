# Clients accepted a revoked `node.pem`

Found by an independent, model-run review of the manual. Case: `KB18`.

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
| An intermediate authority for each node credential | Not built. Every added host would need a new `ca.pem` too |
| A unique DNS name in each node certificate, which a name constraint in `ca.pem` excludes | Chosen. `curl` and Python refuse the revoked server with no setting, and earlier copies of `ca.pem` keep working |

Java's own HTTP client ignores the constraints of a trust anchor, and the certificates of earlier releases have no unique name. Both still need
`credentials rotate`, as the command says. Such a client accepts whatever the authority in its `ca.pem` has signed, so only a file without that authority excludes the server:
a rotation, or the intermediate authorities above. `java-http-client-accepts-revoked-node` is expected to fail.

**Cost.** Connecting takes up to 1 s longer while most controllers are silent. A hello grows by 33 bytes for each revoked certificate.

**Test.** `TransportSecurityTest`, `IssuedCertificatesTest`.
