# Output placed `none` waits for seals once open windows fill their memory

It follows from the [limit on window state](bug-window-limit-deadlock.md). Case: `full-windows-delay-unsealed-output`.

**Symptom.** A threshold with 3 million open keys on workers of 256 MiB emits no further alert until a seal arrives or the journal is full. Nothing is lost.

**Cause.** The shard leaves its input in the logs above 5/16 of the heap, and counts spilled windows too.

**Fix.** A shard in mode `ARRIVAL` reads on while the disk has space and the windows in memory take less than half the heap. Its spilled state no longer exempts the node's other shards from their limit.

**Cost.** Behind a stalled producer, its checkpoints grow until the disk is short. It then waits as before.

**Test.** `WorkerBackpressureTest.unsealedOutputContinuesBehindAStalledProducer`. Three tests relied on the wait. `lateSealDoesNotTakeWhatWasReadAhead` now uses a `SEAL` stage,
`CatchUpTest` a short disk, and `backfillWhoseBatchesSpanAllWindowsSpills` looks for the spill before it sends the second half.
