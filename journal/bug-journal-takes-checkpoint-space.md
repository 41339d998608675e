# A journal took the disk space of the checkpoint that would truncate it

Suspected in [cluster-simulation.md](cluster-simulation.md), and reproduced in a simulation.

**Symptom.** On nodes with both the ingest and the worker role, a burst of input filled the disks, and no event was ever acknowledged again.

**Cause.** A journal grew until 512 MiB were free, and a checkpoint leaves 288 MiB. State above 224 MiB could then never be written, so the input was never truncated.

**Fix.** The journal's budget ends earlier by the size of the node's largest checkpoint. Each log keeps its share beyond it.

**Wrong guess.** That the logs starve each other. Three real nodes on file systems of 800 MiB passed 600 MB of events, which the pipeline multiplied, through an unread sink and a crash at the full disk. All arrived once the sink was read.

**Limit.** State that outgrows the free space between two checkpoints, or other programs' files, still stop the pipeline until space is added. The input is then the only durable
form of that state, so it cannot be deleted. Overwriting the previous checkpoint would gain its size, but leave a crashed replica without any; that was not built.

No change removes this limit. Acknowledged events must survive a power loss of all nodes, so the disks must hold the input or the state. The case's state is random keys, which no encoding shrinks,
so some number of them fills any disks, and further input must wait. Storing checkpoints on other nodes, or a smaller reserve, would only move that point.

**Margin.** With exactly the last checkpoint's size, the test later deadlocked in one of eight seeds: the next checkpoint did not fit the 322,059 usable bytes. Entries in flight, a free journal file and the state's growth
all share the rest of the reserve. The journal now leaves 1.25 times that size, and all eight pass.

**Small disks.** The reproduction of that limit had 40 MB of state on disks of 148 MiB. It failed for another reason: the reserves were fixed, so that disk had 4 MiB for checkpoints.
They now scale with a disk below 2 GiB, down to four journal files, and the case passes (`SmallDiskTest`). State that really exceeds its disk still waits, with an alarm.

**Cost.** Backpressure starts earlier on such a disk.

**Test.** `SharedDiskTest`, `UnreadSinkTest.fullDisksDrainOnceTheSinkIsRead`.
