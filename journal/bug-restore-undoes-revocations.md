# A restore undid later revocations

Case: `restore-undoes-revocation`. A model-run review suspected it, and an independent, model-run test reproduced it. Credentials that were revoked after a backup worked again after its restore, and a node
that still had the later list enforced it alone.

**Cause.** Revocations flowed only from the metadata to the nodes' files.

**Fix.** A node whose file has revocations that the metadata lacks commits them when it starts. The manual's restore keeps these files.
That first fix missed an operator who deletes the data directories, so the commands now also record each revocation in
`credentials/revocations`, which nodes read. If that file is on no node's machine and all later disks are lost, the operator must copy it there.

**Cost.** None.

**Test.** `CredentialLifecycleTest.aRevocationFileThatOutlivesARestoreReachesAllNodes`.

## A restore on other machines

An independent model-run test, `restore-accepts-revoked-credential`, lost the cluster before its next restore point, and restored it on machines without that file.
`credentials revoke` and `rotate --finish` now wait up to a minute for a restore point, and otherwise fail and say that the revocation is in effect but not archived.
A restore may still fall back to an earlier point, so an administrator's `cluster status` also commits the revocations of its machine.

**Cost.** The commands take one restore point longer, and fail while the archive is unreachable. **Test.** `RestoreTest.checkFencedCluster`.
