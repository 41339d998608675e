package io.sealflow.worker;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.arrival.ArrivalLogs;
import io.sealflow.worker.checkpoint.LogDependencies;
import io.sealflow.worker.computed.ComputedLogs;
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
    MemoryBudget memoryBudget,
    BooleanSupplier hasSpillSpace,
    ShardScheduler scheduler,
    Executor backgroundExecutor) {}
