# Clients accept a revoked `node.pem`

Found by an independent, model-run review of the manual. Case: `KB18`.

**Open.** No fix was attempted.

**Symptom.** A server with a revoked node credential passes a client's verification.

**Cause.** Only nodes learn of revocations. Clients trust whatever the authority has signed, until it is rotated.

**Test.** `system-tests/known-bugs/revoked-node-impersonates-gateway`, which is expected to fail.
