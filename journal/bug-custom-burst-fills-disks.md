# A burst of a custom component filled the workers' disks

**Case.** `custom-burst-fills-worker-disks`. An independent, model-run test of the poison-record fixes found it.

**Symptom.** A component turned one request into more output than the workers' disks held. All three exited with `No space left on device`, also after a restart.

**Cause.** The engine passed a whole chunk to a custom component in one call. A replica checks its credit and its disk only between calls.

**Fix.** In mode `ARRIVAL`, `CallbackQueue` ends a call after 2 MiB of output, which it checks every 32 records, in chunks and in steps. A replica whose disk is
short then releases its output, and continues as that is committed. If a single call would still leave less than 64 MiB free, `SpilledOutput` stops that shard instead of the node.

**Limit.** Timers and closes keep their own, larger slices.

**Cost.** Such components get their records in parts of 32, which was not measured.

**Test.** `CustomBurstTest`, `SpilledOutputTest`.

**Later.** An independent, model-run test of this fix found that replicas which wait inside different chunks cannot finish either without spill space, and then [exhausted their heaps](bug-burst-without-spill-space.md).
In one run, a confirmation also [exceeded the frame limit](bug-oversized-confirmation.md).
