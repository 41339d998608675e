# A burst without spill space exhausted the heap

An independent, model-run test of [an earlier fix](bug-custom-burst-fills-disks.md) found it for a custom component. For joins it followed from the code.

**Symptom.** Two replicas took two bursts of 500 MiB in different orders, on disks of 700 MiB. After 35 s both ran out of heap, and again after a restart.

**Cause.** Four fallbacks for short disks had no bound:

- After 30 s without a peer's checkpoint, a standby loaded all its spilled output to find the writer's rows.
- A standby that had spilled nothing processed the writer's input, or that of a comparison, without credit.
- `ArrivalLog` kept all output of an engine call in the heap.
- A replica kept all unmatched rows of the log in the heap.

**Fix.** `OutputMemory` allows each only while the differences of all the node's outputs take less than a quarter of the heap. Beyond that the search, the input or the read of the log waits, with an alarm.
The rest of a call spills into the disk reserve. In the original case no worker ends, and the result arrived within 40 s after the disks were enlarged.

**Cost.** On short disks, a burst that takes between a quarter and all of the heap used to complete, and now waits for an operator.

**Tests.** `BurstWithoutSpillSpaceTest`, `OutputMemoryTest`.

The shard then still waited for space, until standbys learned [the writer's order](bug-opposite-join-order.md#repeating-the-writers-order).
A restart of the standby had been rejected, because a replica with a custom component first had to repeat the input that it had recorded as processed. The input frontier in the log removed that record.
