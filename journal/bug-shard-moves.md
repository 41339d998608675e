# Moving a shard deleted its last copies

Cases: `shard-moves-delete-last-copies`, `shard-moves-onto-corrupt-checkpoint`,
`replacement-places-shard-on-removed-workers`, `status-healthy-without-workers`, `replacement-counts-removed-sequencer`. An independent, model-run test of the operator's tools found them.

## How it showed

| Trigger | Result |
|---|---|
| Two workers of a shard were down for a minute, and the third lost its disk or had a corrupt checkpoint | The two returned and deleted the only valid state and output |
| A replacement ran while one of three workers was down, after others had been drained and removed | All replicas of a new shard went to the removed workers |
| The role `worker` was removed from all nodes that held a shard | No output, and a healthy status |

## Cause

A copy was given up before its successor existed. A move took the old node out of the placement at once, and a worker deleted
every shard that was not placed on it. Placement and status also counted nodes that would never run the shard.

## Fix

- A move with fewer than two healthy peers records the old node in `ShardPlacement.formerNodes`. That node keeps its files, and does
  not count as drained. `FormerReplicas` swaps it back for a replica that is down or whose rebuild stands still, and clears the list when two replicas can resume.
- A failed download makes its source verify the checkpoint. It rewrites a corrupt state file from memory. It must not do so for a
  spill file, which would get a checksum of its corrupt contents, so it restarts instead.
- `VersionPlacer` prefers live workers and never takes a drained one. The status reports shards that cannot be placed, and counts only nodes with the role.
- A deployment no longer counts removed nodes. It had accepted an ordered stage after the last sequencer was drained.
  A first version also left out a draining worker that was down but still held replicas; `ReplacementSimulationTest` caught that.
- Registration refuses to drop `worker` or `ingest` while the node holds replicas.
- Sibling: reports to the leader omit `hasPendingWork`, so every replica of a retired version counted as healthy, even without
  its output. The leader now reads `rebuildProgress`, which a replica with missing output reports too.

## Rejected

- Swapping out any replica that is not healthy. A returned worker that is still loading its checkpoint would be swapped out again.
- Swapping without memory. Two empty nodes would keep interrupting each other's download, so each start of a node gets one try while a source exists.
- `StateTransfer.onDiskFull` was suspected too. It deletes only a checkpoint that is expired, void, or passed by both peers.

## Cost and limit

A new component in the metadata and a new message. A former worker holds its disk space until the shard has recovered. A role can
be removed only after a drain. A spill file that is damaged between its write and its first checkpoint still passes as intact until it is read.

## Tests

`ShardMoveTest` and `NodeRoleChangeTest`. Eight of their ten cases fail without the fix; the other two check that copies and roles are still released.
