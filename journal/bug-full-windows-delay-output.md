# Output placed `none` waits for seals once open windows fill their memory

It follows from the [limit on window state](bug-window-limit-deadlock.md). **Still open:** `full-windows-delay-unsealed-output` in `system-tests/known-bugs`.

**Symptom.** A threshold with 3 million open keys on workers of 256 MiB emits no further alert until a seal arrives or the journal is full. Nothing is lost.

**Cause.** The shard leaves its input in the logs above 5/16 of the heap, and counts spilled windows too.

**Not tried.** A shard in mode `ARRIVAL` could count only the windows in memory. Its checkpoints would then grow without bound behind a stalled producer, and windows that cannot spill would still make it wait.
