# A damaged `identity` file stopped its node

Found by an independent, model-run review of the manual.

**Symptom.** The node refused to start until its directory was emptied, although it repairs any other damage from its peers.

**Cause.** The file had one copy and no checksum, so damage looked like the directory of another cluster or release, which must stay unchanged.

**Fix.** The name of an empty file, `owner-CLUSTER-NODE`, is a second copy. If it names this node, an `identity` that is malformed or has one wrong
byte is written again. If it names another, the directory is refused, now also when `identity` is missing. A checksum alone would detect the damage,
but not tell whose directory it is. The check for an abandoned history uses other files, and follows as before.

Damage that raised the version still looked like the directory of a later release (`damaged-identity-version-stops-node`). The file now ends with a checksum, which tells the two apart.
A second copy of the version in a file name was rejected: a restore that copies a later release's files over this one's would leave that name.

A directory that this release has never opened has neither the checksum nor the second copy. One wrong byte outside the node id is repaired there, because random cluster ids differ in more,
and later releases write a checksum. Damage to its node id or to several bytes is refused: the file may then equal that of another node's
directory, which must stay unchanged. `damaged-released-identity-stops-node` is expected to fail.

**A regression of that repair.** It took the versions 1 and 2 for damage, and the row of `DataDirectoryTest` that required their refusal was changed to another cluster.
Builds before the first release did write them, so this broke promise 18. A model-run review of the tests found it. Both versions are refused again, and the row is restored.

**Rejected.** Repairing a node id that the cluster file lacks: a machine's cluster file may be outdated, and two swapped directories count as two lost disks.

**Tried and undone.** Repairing one wrong byte in the node id too passes the reproduction, and fails `DataDirectoryTest.refusesAnIdentityThatMayBeForeignUnchanged`.
The damaged file of node 1 equals the intact file of node 5, so that rule also adopts every swapped or renumbered directory. One mistake of an operator can affect all nodes,
which then start without their replicas. The refusal stops one node, and a start on an empty directory repairs it.

No rule that reads only this file can do better: a node id changed to another digit, and a version changed to 1 or 2, equal files that must be refused, and an erased file is the
same in every cluster. Asking the leader does not work for a controller, because after the stop for an upgrade none leads until all controllers have opened their directories.

**Cost.** Damage that turns the version of an earlier release into 1 or 2 also stops the node.

**Test.** `DataDirectoryTest`.
