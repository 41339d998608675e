# A consumer that outlives a restore

A `kafka export` that still ran during a restore committed its lost cursor. The sink then deleted 50 new records that nobody had read, and the export neither delivered nor failed.

The commit and the running client's periodic check both asked whether the cursor's metadata version was in the cluster's history. **Wrong guess: a restore always loses a version.**
Logs advance without one, so the version can lie within the restore point while the offsets do not. Only the opening of a consumer compared offsets.

| Check | Now |
|---|---|
| A commit | Its offsets must lie within every restore point since its timeline. Refusing all earlier cursors would break the promise that those within the point continue |
| A running consumer | Any restore since its timeline fails it with `INVALID_CURSOR`, and it takes no further chunk. Opening it again offers the cursor to continue from |

`ConsumerAcrossRestoreTest` failed for both. The simulation had missed them because it restarts its consumers with the cluster.
