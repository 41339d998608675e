# A client with an expired credential waited without an error

Case: `expired-credential-stalls-export`. Found by an independent, model-run test of the clients.

**Symptom.** After their credential had expired, `kafka export` and `consume --follow` stayed alive, delivered nothing and logged nothing.

**Cause.** A client learned of a refusal only from a node's hello. An expired certificate fails the TLS handshake before that.

**Fix.** When a dial fails, a client checks its own credential by the nodes' rules, and counts the result as that node's refusal.

**Rejected.** Treating every failed handshake as a refusal: a node's own expired certificate would end all clients.

**Cost.** A client whose clock is ahead can exit that much before the expiry, if it also loses two nodes.

**Test.** `TransportSecurityTest.clientReportsTheExpiryOfItsCredentialAsARefusal`.
