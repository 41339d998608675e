# What the code assumes about its libraries and the file system

A model that wrote none of the code compared it with these sources:

- the source jars of Ratis 3.3.1, `kafka-clients` 4.4.0 and `netty-transport` 4.2.21;
- the Linux manual pages `fsync(2)`, `write(2)`, `rename(2)`, `unlink(2)`, `madvise(2)` and `tcp(7)`;
- `DefaultNameResolver` in the Netty repository at commit 2e96f33.

The source jars of `netty-handler`, `netty-common` and `netty-codec-base` were not available, and the
Kafka broker's source was not read. The mismatches were found by reading. No real power loss was
produced: the tests observe fsync calls through the flight recorder's `jdk.FileForce` event.

## Mismatches that were fixed

| Assumed | Fact, and its source | Effect | Fix and test |
|---|---|---|---|
| Ratis's log is durable once acknowledged | Ratis syncs only file contents: `force` appears only in `BufferedWriteChannel` and `FileUtils`. A name needs an fsync of its directory (`fsync(2)`) | A new or renamed log file, or the `raft` directory, could be missing after a power loss, on all controllers at once | `RatisStateMachine.flush`, which `SegmentedRaftLogWorker.flushIfNecessary` awaits before each fsync, syncs the directories when the listing has changed. `RatisConsensusTest` |
| A received snapshot is synced before it counts | `SnapshotManager` writes it without fsync, renames it and deletes its predecessor. `SnapshotInstallationHandler` answers and purges the log before `reinitialize`, where we synced, runs on another thread | A power loss could leave a controller with a torn snapshot and no predecessor | Sync in `pause`, which precedes the rename. Same test |
| `AtomicFileOutputStream` publishes only whole files | `close` renames unless the close itself fails; only `abort` discards | After ENOSPC in a write, a partial snapshot became the newest, and the whole session counted as damaged. Controllers on one disk would all be hit | `DurableFiles.replaceFile`. `DurableFilesTest` covers a failed write, but not ENOSPC itself |
| A failed snapshot stops the node | `StateMachineUpdater.takeSnapshot` catches `IOException` and returns | The node continued after a failed fsync | Reported as a disk failure. No test |
| The cluster file, credentials, ancestors of the data directory and the output of `run` survive a power loss | Neither a write nor a rename is durable without fsync (`fsync(2)`) | A lost authority changes the cluster id, and every data directory is then refused | All use `DurableFiles`. `DurableFilesTest` |
| `Bootstrap.connect(host, port)` does not block | `Bootstrap` resolves on the channel's loop, and `DefaultNameResolver` "performs a blocking name lookup from the caller thread" | A slow name server stalled all roles of a node at each dial | Lookups run on other threads. `NameResolutionTest` |
| `KafkaConsumer.partitionsFor` is current | `ClassicKafkaConsumer` answers from its cache, whose `metadata.max.age.ms` is 5 minutes (`ConsumerConfig`) | An added partition joined up to 5 minutes late, and its records became dead letters | The default is 500 ms. `KafkaTest` |
| Without a committed offset, the import can continue after the last saved number | A recreated topic, or another one under the same producer names, starts at offset 0 again. `KafkaTest` shows that the broker deletes a group's offsets with their topic | Records below that number were skipped silently | The import stops and names both remedies. `KafkaTest` |

## Assumptions that hold

| Assumption | Source |
|---|---|
| A write may be short, so `FileDisk` loops; it does the same for reads | `write(2)` |
| `force(false)` covers a grown or truncated file's size | `fsync(2)`, on `fdatasync` |
| A rename replaces its target atomically. The checkpoint manifest is synced before it, and the directory after | `rename(2)`, `fsync(2)` |
| The journal syncs the directory after it creates a file, and before it acknowledges. It preallocates with real zeros, and finds its end by salted checksums, not by the size | `fsync(2)`; `JournalFiles` |
| ENOSPC and EIO may come from the write or only from the fsync. Both stop the node, and no fsync is retried | `fsync(2)` |
| Ratis acknowledges after `force`: `unsafe-flush` and `async-flush` are off by default | `RaftServerConfigKeys`, `SegmentedRaftLogWorker` |
| A member's commit index never passes its own synced index, so earlier sessions can be deleted once the new configuration is applied | `RaftLogBase.updateCommitIndex` |
| A failed log write reaches `notifyLogFailed` | `SegmentedRaftLogWorker.WriteLog.failed` |
| Reading a damaged segment with `WARN_AND_RETURN` yields its intact prefix, and a closed segment ends at the index in its name | `LogSegment.readSegmentFile`, `SegmentedRaftLogInputStream` |
| The append limit (default 4 MB) is raised above the largest command. The pending limits (64 MB, 65,536 entries) exceed it | `RaftServerConfigKeys` |
| Admitting a majority at once needs `member.majority-add`, which is set. Pre-vote is on by default | `RaftServerConfigKeys` |
| `ManualIoEventLoop.run` does not block for a negative wait, and has no timeout for 0. It also returns for Netty's own tasks and timers, such as the connect and handshake timeouts | `ManualIoEventLoop.BlockingIoHandlerContext` |
| A task from another thread wakes that loop. After `shutdownGracefully`, `run` must still be called until the loop has terminated | `ManualIoEventLoop.execute`, `runAllTasksBeforeDestroy` |
| An `IOException` in a write closes the channel | `AbstractChannel.handleWriteError` |
| `commitTransaction` fails if any send of the transaction has, also one that failed in the client | `KafkaProducer` |
| The blocks of a deleted file are freed at its last close, so `FileDisk` moves that work to another thread. Until then the free space is underestimated, which only delays writers | `unlink(2)` |
| `MADV_POPULATE_WRITE` is 23, maps pages without writing to them, and reports its errors, after which `HeapPrefaulter` ends | `madvise(2)`, `asm-generic/mman-common.h` |
| `DiagnosticCommandImpl` runs `GC.heap_info` without an MBean server. It is not public, so `NodeJvmTest` calls it | `jdk.management` |
| A `read_committed` consumer's end offset is the last stable offset, so the exporter asks the admin client | `KafkaConsumer.endOffsets` |

## Differences that were left

| Fact | Why it is left |
|---|---|
| `TCP_USER_TIMEOUT` also ends a connection whose receiver's window stays closed (`tcp(7)`), so a pause of over 4 s under load drops it | Every protocol already tolerates lost messages and dials again |
| A write-back error is promised only to descriptors that were open at the time (`fsync(2)`). Checkpoints write each block of a state file, and sync state and spill files, through a new descriptor | Those files have checksums that are verified on load and download, and truncation needs checkpoints on two replicas |
| Ratis replaces the snapshot directory by two renames (`SnapshotManager.rename`). A kill between them leaves a session without a snapshot | That counts as one empty disk, which the restart rule tolerates |
| Not checked: removing `SslHandler` from a live pipeline, and a topic that is recreated while an import runs | The first is exercised by every loopback connection |

## The second reading

A model that wrote none of the code read what had changed since 0.1.0 in the Ratis, transport, Kafka and file code. Its sources
were the source jars of `ratis-server` 3.3.1 and `kafka-clients` 4.4.0. It found no mismatch that changes a result, and missed one that
stopped progress: `RaftServerImpl.shouldSendShutdown` stops a removed voter only if its log ends before the removal. A run on separate
machines [found that](controller-restarts.md#a-removed-leader-that-never-returned). The reading had asked only whether two voters can lose a commit.

| Assumption | Source |
|---|---|
| With two voters, or a change from or to two, every commit needs both. The leader's own index counts only once it is synced | `LeaderStateImpl.getMajorityMin` takes `sorted[(length - 1) / 2]` of both configurations, with `getFlushIndex` |
| Neither of two voters can elect itself | `RaftConfigurationImpl.isSingleMode` holds only for one voter, and for a change from one to two. That is a founder, whose group has no command yet |
| Replacing `divisionProperties` changes the election timeout, the heartbeats and the leader's check of its majority | `RaftServerImpl.getRandomElectionTimeout` and `getMaxTimeoutMs` read it at each call, the minimum before the maximum. Only `LeaderLease`, which is off, and the first election keep the configured values |
| A shorter timeout after a refused connection cannot elect two leaders | Raft's safety does not depend on timeouts. A lease would, and `LeaderLease` is off |
| A value of `max.message.bytes` less 96 fits a batch | The batch header has 61 bytes, `DefaultRecord.MAX_RECORD_OVERHEAD` is 21, and the lengths of key, value and headers take at most 7 |
| A batch of several records above the topic's limit is split until it fits, although `batch.size` is 256 KiB | `Sender.completeBatch`; `RecordAccumulator.splitAndReenqueue` halves a batch that was split before |
| `nextOffsets` has only the partitions that advanced | `ConsumerRecords` |
| A producer's `close` with a timeout aborts an open transaction | `KafkaProducer.close` |
| A downloaded checkpoint is installed atomically | Its files and their names are synced before `manifest.staged`, the renames are repeated after a crash, and the directory is synced before the manifest replaces the old one |
| The upgraded `identity`, `revocations` and credentials survive a power loss | All go through `DurableFiles.moveFile`, which syncs the file, renames it and syncs the directory |

| Difference | Why it is left |
|---|---|
| A follower forgets its configurations from the first index of every append that it accepts (`ServerState.updateConfiguration`), also of a late duplicate that truncates nothing. `findPartner` could then see two voters after a third was admitted | It was left at first, and has since been [closed](bug-late-raft-append.md) |
| `RemotePeer.isRefused` matches the text "Connection refused", which is the C library's and may be translated | A dead controller is then removed after 10 s instead of at once |
| `identity` has no checksum | Damage stops the node, as the fault model says. `revocations` had none either, and now has one |
| `FileDisk.delete` truncates an unlinked file in steps, which every open descriptor sees, also that of a backup program | It skips files with other links, and first syncs the directory, so the name cannot return with a shortened file. A copy of a running node is not consistent anyway |
| Each such deletion waits for one lock on a thread of its own | The pool has no bound, so no fsync waits for it. Evicting the whole feed cache can park 512 threads for a moment |
