# The cluster was healthy while a worker ran no replica

**Found by** an independent model-run test. A restarted worker never finished its metadata snapshot on a slow link. It stayed `repairing` for minutes, and the status said "The cluster is healthy".

**Cause.** The worker sent heartbeats, and only their absence was a problem.

**Fix.** `IncompleteNodes` reports a live worker whose replica has been absent, or unable to resume, for 30 s, if the shard has fewer than three that can. The kind is `node_down`, which released clients know, so the cluster is `degraded`.

**Cost.** A rebuild that takes over 30 s is reported too, although it ends by itself. An election restarts the 30 s.

**Remains.** The shard is not moved.

**Test.** `RepairingWorkerTest`.

## Ingest nodes and controllers

They had the same fault, because only a node itself knew of its repair. From feature level 5, its load report says whether it lacks a required copy, and the same 30 s apply.
A controller does so until it votes. An ingest node ignores a closed segment that three other live nodes store, so a drain or a move of a backlog raises no problem.

Adding the problem in the status command, which asks each node, was rejected: the metric `sealflow_cluster_healthy` would have disagreed with it.

**Cost.** One byte in each report of 2 s. At level 4 such a node is shown only in its row. The test is `IncompleteNodeTest`.
