# `cluster status --wait` did not wait for the first node

**Found by** an independent, model-run test. Right after a start of all nodes, the command exited with 3 after a few seconds.

**Cause.** Only the queries were repeated, not the first connection.

**Fix.** The connection is repeated within the same timeout while no node accepts it. A refused credential still fails at once.

**Cost.** With `--wait`, a wrong address is reported only at the timeout.

**Test.** `ClusterCommandTest.statusWaitsUntilTheNodesListen`.
