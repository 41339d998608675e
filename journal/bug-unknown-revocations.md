# A node served credentials before it knew the revocations

An independent model-run test found it (`empty-gateway-serves-revoked-credential`). A gateway on an empty disk started during a 4 s outage of the controllers. When they returned, its own client
reconnected before the node had metadata, and a revoked credential read a sink.

**Cause.** An absent or damaged `revocations` file meant "nothing is revoked". A node also wrote no file while nothing was revoked, so it could not tell the two apart. The same interval existed on
an intact disk, for a revocation that the node had missed while it was down.

**Fix.** `CredentialGuard` has two facts: whether the node has ever stored the list, and whether this process has metadata that contains its own registration, and so every earlier revocation.

| Interface | Needs | Why not more |
|---|---|---|
| The gateway | The current list; otherwise 503 | |
| The node protocol and `/metrics` | A stored or the current list | An operator needs the status of restarted nodes while no controller leads. Logs and calls are served only with metadata, which brings the list |

Closing a client's connection with a reason was rejected: clients take a refusal as final. Its messages are dropped, and it repeats them.

A failed write of the file no longer ends the node, which a full disk would have done at every start.

**Cost.** A new cluster without a majority of its controllers answers no client, instead of answering that it has no leader.

**Tests.** `CredentialLifecycleTest.gatewayThatHasMissedARevocationServesNobodyUntilItHasJoined`, `TransportSecurityTest.deliversNoMessageOfAClientBeforeTheRevocationsAreKnown`, `NodeHttpServerTest`.
