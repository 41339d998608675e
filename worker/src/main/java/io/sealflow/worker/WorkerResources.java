package io.sealflow.worker;

import io.sealflow.protocol.memory.MemoryReservation;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.arrival.ArrivalLogs;
import io.sealflow.worker.checkpoint.LogDependencies;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * What the shard replicas of one node share.
 *
 * @param hasSpillSpace tests whether the disk has space for rows that no step needs yet
 */
record WorkerResources(
    WorkerSettings settings,
    Journal journal,
    ComputedLogs computedLogs,
    ArrivalLogs arrivalLogs,
    LogDependencies dependencies,
    WorkerMemory memory,
    BooleanSupplier hasSpillSpace,
    ShardScheduler scheduler,
    Executor backgroundExecutor) {
  /** Reserves the read-ahead of a new replica of {@code shard}. */
  WorkerMemory.Buffers reserveBuffers(ShardContext shard) {
    MemoryReservation readAhead = memory.pool().openReservation();
    readAhead.setBytes((long) settings.getFeedWindowBytes(shard) * shard.getStage().feeds().size());
    return new WorkerMemory.Buffers(readAhead, memory.checkpoints().openReservation());
  }
}
