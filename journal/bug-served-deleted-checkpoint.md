# A worker read the checkpoint of a shard that it had deleted

An independent, model-run test once saw a worker end with `NoSuchFileException` in `CheckpointServer.sendChunk`. It was not reproduced on real processes.

**Cause.** By the code, a queued chunk request is background work, and outlived its replica. On a saturated node it could run after the shard's directory was deleted.

**Fix.** A replica that leaves a node releases its files, and that drops the queued requests. It costs nothing: the requester asks another peer.

**Test.** `CheckpointServerTest`.
