# `waitUntilDrained` waited for input that a shard had deferred

**Symptom.** The call timed out while an open window exceeded a worker's memory, although every closed window had been delivered.

**Cause.** Such a `SEAL` shard leaves further input in the logs until a step needs it, as it does without spill space. The check required every replica to have read to the ends of its logs.

**Fix.** A replica reports that it defers its input, once it has applied the last step and committed its output. That input can cause no output before a further seal.

**Rejected.** Ignoring the input offsets of all `SEAL` shards, as `waitUntilProcessed` does, needs no new field. But the call would then return before shards with free memory have read their rows.

**Test.** `WorkerBackpressureTest.pipelineDrainsWhileAnOpenWindowExceedsTheMemory`, with a source and with another stage as the input.
