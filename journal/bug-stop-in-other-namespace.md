# `cluster stop` signalled an unrelated process

**Symptom.** A node ran in one PID namespace, and `cluster stop` in another that shared its directory. The command ended a `sleep` with the node's process id, and reported "Stopped 1 node". The node kept running.

**Cause.** `lock` holds the id that the node has in its own namespace.

**Fix.** A process gets the signal only if it has the lock file open. Otherwise the command fails and names the node. Whether a node runs, which `cluster start` also asks, now depends on the lock alone.

**Rejected.** Storing the namespace in `lock` would not cover the running nodes of an earlier release, or another host on a shared file system.

**Test.** `ClusterCommandTest.stopSignalsNoProcessThatOnlyHasTheIdOfANode`.
