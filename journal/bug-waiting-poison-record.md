# After a restart, a poison record that had only waited counted as processed

An independent, model-run test of the poison-record fixes found it.

**Symptom.** A poison query waited for its seal while the workers restarted. All replicas then stopped with "has processed it before", and no remedy resumed the shard.

**Cause.** `ProcessedInput` merges the frontiers of all runs. One run had read the query but not applied the step, and the next had applied the step but not read the query. The merged frontier included a callback that had never run.

**Fix.** A run reads exactly up to the stored frontier before it reads further (`InputLimit`), so each stored frontier is one that a run has reached. That also covers the pairs of a fused join.

**Rejected.** Storing each run's frontier does not help: a checkpoint of the second run, replayed up to the frontier of the first, reaches the merged one too.

**Cost.** After a restart, an `ARRIVAL` shard with a custom component takes no new input until it has repeated the old. An unavailable input delays the others by up to 30 s.

**Limit.** The frontiers are still merged after that timeout, after 5 s without credit, during a replacement's switch, and behind a peer's checkpoint. That refuses a skip, and never permits a wrong one. A [later fix](bug-replay-timeout-merges-frontiers.md) suspends the timeout while the log's nodes are down.

**Test.** `WaitingPoisonRecordTest`.
