# The leader executed a forwarded call of a revoked credential

Found by an independent, model-run test of the [forwarding](bug-partitioned-leader.md) that caused it. Case: `forwarded-call-bypasses-revocation`.

**Symptom.** A client reached only a follower, which was cut off while the client's credential was revoked. The client then sealed a source, and the leader executed the call when the follower returned.

**Cause.** Revocations are enforced on connections. The leader trusted the follower's check, which used older metadata. Forwarded messages of nodes had the same defect.

**Fix.** `ForwardedCall` and `ForwardedMessage` carry the metadata version at which the follower accepted the message. A node that knows a later revocation drops them.

**Cost.** After a revocation, valid senders also retry until their follower has it. Clients do not compare the version of a forwarded answer, so they rely on the revocations that the follower knows.

**Test.** `PartitionedLeaderTest`.
