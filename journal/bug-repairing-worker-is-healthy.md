# The cluster was healthy while a worker ran no replica

**Found by** an independent model-run test. A restarted worker never finished its metadata snapshot on a slow link. It stayed `repairing` for minutes, and the status said "The cluster is healthy".

**Cause.** The worker sent heartbeats, and only their absence was a problem.

**Fix.** `IncompleteWorkers` reports a live worker whose replica has been absent, or unable to resume, for 30 s, if the shard has fewer than three that can. The kind is `node_down`, which released clients know, so the cluster is `degraded`.

**Cost.** A rebuild that takes over 30 s is reported too, although it ends by itself. An election restarts the 30 s.

**Remains.** The shard is not moved. A repairing ingest node or controller is shown in its row, and is no problem.

**Test.** `RepairingWorkerTest`.
