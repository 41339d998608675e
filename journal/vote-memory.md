# The vote memory

## The problem

Case `restricted-producer-stops-after-two-faults`, found by an independent model-run test. Under a `producer` credential, one ingest node died and another restarted within about 5 s. Acknowledgements stopped until the dead one returned.

The restarted replica B may have an old disk. Together with the dead A, it may have served entries that C lacks, and a faulty writer may deny them. So B's tail did not count.
[No fact on B's disk can help](bug-differing-entries.md#the-second-round): an old copy holds all that a current disk held at that time. The compared offset was already synced before each delivery.

## Options

| Where the fact is stored | Result |
|---|---|
| On all three replicas before a delivery | One dead replica would pause deliveries until the roll, for about 5 s |
| On the third replica or in the controllers' log | Covers reboots too. But output placed `none` would stop while one ingest node and the controllers are down, against promise 6, and each delivery beside a slow replica would need a Raft commit. Not built |
| The same, with a timeout after which two replicas serve alone | Safety would depend on clocks, and B would have to return within that time. Not built |
| The boot id and the inode times of the journal | A guess: a file system's rollback keeps them |
| **In the memory of B's machine** | Chosen. It changes no promise, message or stored format, but does not survive a reboot |

## The design

Before a replica acknowledges or confirms an offset of a restricted writer, `VoteMemory` writes it to a slot of a file in `/dev/shm`. After a restart, the replica's tail and comparison must reach those offsets, if need be by copying compared entries.
It then reports its tail under the incarnation that the segment lists, and the recovery proceeds as if it had not restarted. So an empty disk works too, if C has all that B had.

- A start inherits only the slots of the start that the controllers list as its predecessor. Otherwise a start on another machine, or of an earlier release, could have confirmed more in between.
- The restarted replica still copies no uncompared entry without all its peers. It may have shown an unsynced entry to A, which the slots do not record.
- For that reason, the slots do not count beside a non-voter either, where one tail decides.
- A file that is missing, unwritable, not private or not on a tmpfs counts as lost. The first version omitted the last check. An independent model-run test made `/dev/shm` an ordinary directory, rolled it back with the node's disk, and lost acknowledged events. A check by `Files.getFileStore` still lost them, because it reports the tmpfs that the other mount hides.

The first version of the change to `restricted_log.pml` had a counterexample: the model let a replica serve without having confirmed. The code confirms, and so writes the slot, first. With that order the model holds (3.9 million states).

## Costs

Under a `producer` credential, two writes of 64 bytes to a tmpfs for each log and group commit; throughput was not measured. The file, with 64 bytes for each such log, stays until the next reboot.

## What still waits for the dead node

- B's machine has rebooted, or B runs in a new container or on a system without `/dev/shm` (`restricted-producer-stops-after-reboot`). The proof of impossibility covers that case.
- B's disk lacks an entry that B had acknowledged, and C has not compared it.
- A and C have acknowledged an entry that B lacks, and A died before its hash reached C. None of 300 seeds hit that.
- The writer is dead too, and C has uncompared entries that B lacks.

## Tests

`RestartBesideDeadReplicaTest`, `LaggingReplicaTest.restrictedRollSkipsTheGapBesideARestartedReplica` and `FalseOffsetTest.trueOffsetEndsASegmentWhoseRecoveryWouldNeedAllReplicas` for progress.
`FalseOffsetTest.rollCannotWithdrawAServedEntry` for safety. `TmpfsMemoryTest`.
