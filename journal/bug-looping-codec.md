# A codec that looped blocked all workers

**Found by** an independent model-run test.

**Symptom.** A codec that never returned held the event loop of every replica, again after each restart. All other shards of those workers stopped with it.

**Cause.** The watchdog saw only callbacks. The runtime calls a codec for checkpoints, evictions, restores, size estimates and backups.

**Fix.** `CodecGuard` gives each such call the limits of a callback.

- An object may be large and a disk slow, so the limits start again after each block of at most 1 MiB, and do not apply while a block is written or read. An interrupt there would also close the file.
- A codec that writes without end would thus never time out, so one encoding may have half of the heap. No restore could read more.
- The failure stays in the guard. Estimates and backups ignore a codec's exceptions, and would each wait for the timeout again.
- The shard stops as for an exception of the codec. The path of poison records does not fit: it runs the old jar up to a switch point and takes a checkpoint there, with the codec that loops.
- A call that cannot be aborted ends the worker once. The stored failure then stops the shard before its restore, until a limit changes or a corrected jar is deployed. That replica serves no output meanwhile.

**Cost.** A thread-local lookup and a fence for each call of a custom codec, which was not measured. A codec that needs more than `callback_timeout` for one MiB now stops its shard. By reading, so does one that takes that long to buffer a whole object before it writes, which cannot be told from a loop.

**Tests.** `PoisonRecordTest.correctedJarResumesAShardWhoseCodecLoops`, and `OversizedStateTest.codec*` on real processes.
