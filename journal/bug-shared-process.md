# One process held two replicas, and the status was healthy

Cases: `cancelled-drain-leaves-two-replicas-in-one-process` and `merged-process-holds-two-replicas`, from an independent, model-run test.

**Symptom.** With fewer than three zones, a segment or shard stayed in two processes after a cancelled drain, or after existing nodes were given one `process`. The loss of that process stopped the shard.

**Cause.** Processes were compared only when a replica was added. The decisions to add, keep and drop replicas counted nodes.

**Fix.** `SegmentMover` counts the processes of a segment, and keeps three replicas only of distinct processes. `ShardPlacer` moves a replica that shares a process as it moves one of a draining node.
Open segments already rolled. Until the replicas have moved, and for good if the role has only two processes, the status has the problem `shared_process`.

**Rejected.** Refusing the merged node at its registration would stop a cluster whose data is intact, and does not cover the drain.

**Cost.** A further kind of problem, from feature level 5. Each status or scrape of the leader passes over all segments once more. While the problem lasts, a rolling restart waits.

**Test.** `MergedProcessTest`.
