# A restore undid later revocations

A model-run review suspected it. Credentials that were revoked after a backup worked again after its restore, and a node
that still had the later list enforced it alone.

**Cause.** Revocations flowed only from the metadata to the nodes' files.

**Fix.** A node whose file has revocations that the metadata lacks commits them when it starts. The manual's restore keeps these files.
If every later disk is lost, nothing in the cluster knows the revocations, and the operator must repeat them.

**Cost.** None.

**Test.** `CredentialLifecycleTest.aRevocationFileThatOutlivesARestoreReachesAllNodes`.
