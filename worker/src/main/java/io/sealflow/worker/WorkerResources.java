package io.sealflow.worker;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryReservation;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.arrival.ArrivalLogs;
import io.sealflow.worker.checkpoint.LogDependencies;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.input.CutDriver;
import io.sealflow.worker.input.InheritedOrderDriver;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.input.StepRunner;
import io.sealflow.worker.input.UnorderedDriver;
import io.sealflow.worker.lookup.TableReplica;
import io.sealflow.worker.sequencer.CycleCreditSenders;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.InputBuffer;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import io.sealflow.worker.shard.WorkerDiskSpace;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** What the shard replicas of one node share. */
record WorkerResources(
    WorkerSettings settings,
    Journal journal,
    ComputedLogs computedLogs,
    ArrivalLogs arrivalLogs,
    CycleCreditSenders cycleCredits,
    LogDependencies dependencies,
    WorkerMemory memory,
    InputBuffer inputBuffer,
    WorkerDiskSpace diskSpace,
    ShardScheduler scheduler,
    Executor backgroundExecutor,
    StateExecutors stateExecutors) {
  /** Tests whether the disk has space for rows that no step needs yet. */
  BooleanSupplier hasSpillSpace() {
    return diskSpace::hasSpillSpace;
  }

  StageEngine.Context createEngineContext(
      ShardContext shard, StageEngine.Emitter emitter, Disk directory, CallbackPolicy policy) {
    Runnable listener = () -> shard.node().loop().execute(shard.listener()::onStateTaskDone);
    return new StageEngine.Context(
        emitter,
        directory,
        memory.budget(),
        policy.withClock(shard.node().loop()::getMonotonicNanos),
        stateExecutors.withListener(listener));
  }

  /** Reserves the read-ahead of a new replica of {@code shard}. */
  WorkerMemory.Buffers reserveBuffers(ShardContext shard) {
    MemoryReservation readAhead = memory.pool().openReservation();
    readAhead.setBytes((long) settings.getFeedWindowBytes(shard) * shard.getStage().feeds().size());
    return new WorkerMemory.Buffers(
        readAhead, memory.checkpoints().createPermit(), memory.windowLimit().openReservation());
  }

  /** Creates the engine of {@code shard}. A table's is no part of the pipeline's code. */
  StageEngine createEngine(
      ShardContext shard, CompiledPipeline pipeline, StageEngine.Context context) {
    return shard.getStage().mode() == Stage.Mode.TABLE
        ? TableReplica.create(shard, context)
        : pipeline.createEngine(shard.id().stage(), shard.getKeyRange().shard(), context);
  }

  /** {@code engine} is what {@link #createEngine} has returned for {@code shard}. */
  InputDriver createDriver(
      ShardContext shard,
      StageEngine engine,
      StepRunner steps,
      Frontier start,
      Disk directory,
      LongSupplier emittedRowCount) {
    int windowBytes = settings.getFeedWindowBytes(shard);
    return switch (shard.getStage().mode()) {
      case ARRIVAL, SEAL ->
          new UnorderedDriver(
              shard,
              engine,
              steps,
              start,
              windowBytes,
              memory.budget(),
              memory.windowLimit(),
              diskSpace,
              () -> memory.budget().hasSpilledRows(directory),
              emittedRowCount);
      case ORDER ->
          new CutDriver(shard, engine, steps, start, windowBytes, settings.orderBufferBytes());
      case INHERITED_ORDER -> new InheritedOrderDriver(shard, engine, steps, start, windowBytes);
      case TABLE ->
          ((TableReplica) engine).createDriver(steps, start, windowBytes, hasSpillSpace());
    };
  }
}
