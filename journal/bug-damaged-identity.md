# A damaged `identity` file stopped its node

Found by an independent, model-run review of the manual. Case: `KB15`.

**Symptom.** The node refused to start until its directory was emptied, although it repairs any other damage from its peers.

**Cause.** The file had one copy and no checksum, so damage looked like the directory of another cluster or release, which must stay unchanged.

**Fix.** The name of an empty file, `owner-CLUSTER-NODE`, is a second copy. If it names this node, an `identity` that is malformed or has one wrong
byte is written again. If it names another, the directory is refused, now also when `identity` is missing. A checksum alone would detect the damage,
but not tell whose directory it is. The check for an abandoned history uses other files, and follows as before.

Two kinds of damage are still refused, because the same bytes can belong to a directory that must not be opened: a version that has become a later
one, and, in a directory that this release has never opened, damage to the version, the node id or more than one byte. One wrong byte elsewhere is repaired there too,
because random cluster ids differ in more.

A second copy of the version in a file name was not built. A restore that copies a later release's files over this one's would leave that name, and the node would
open a format that it must refuse. `damaged-identity-version-stops-node` is expected to fail.

**Cost.** None.

**Test.** `DataDirectoryTest`.
