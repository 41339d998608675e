# A burst without spill space exhausted the heap

Case: `bursts-in-different-orders-wait-for-disk`. An independent, model-run test of [an earlier fix](bug-custom-burst-fills-disks.md) found it for a custom component. For joins it followed from the code.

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

**Still open.** The shard waits for space, although the standby could confirm the rows if it had the writer's order. The case is therefore still expected to fail.
A restart of the standby from its checkpoint was rejected. A replica with a custom component must first repeat the input that it has recorded as processed, which has the old order, and a join's checkpoint may already hold the other side.
