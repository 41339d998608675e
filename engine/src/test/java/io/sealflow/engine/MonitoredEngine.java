package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.store.budget.NodeBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Drives the only stage of a pipeline as a worker does, and checks after every call that its state
 * has stayed within the limit at which it waits, plus two slices. A full disk gets space once the
 * engine has to wait for it.
 */
final class MonitoredEngine implements AutoCloseable {
  /** Mostly the pages that all lanes of a window, or all windows of a row, get at once. */
  private static final long MAX_SLICE_BYTES = 5_500_000;

  final List<List<Object>> outputRows = new ArrayList<>();
  boolean isDiskFull;
  int diskWaitCount;

  private final CompiledPipeline pipeline;
  private final FeedEvaluator evaluator;
  private final Disk disk = TestDisks.createDisk();
  private final NodeBudget budget;
  private StageEngine engine;
  private long stepCount;

  /** Includes the reservation before each eviction, within a call. */
  private long peakBytes;

  MonitoredEngine(CompiledPipeline pipeline, long limitBytes) {
    this.pipeline = pipeline;
    evaluator = pipeline.createEvaluator(pipeline.getTopology().feeds().getFirst().origin());
    budget = new NodeBudget(new MemoryPool(Long.MAX_VALUE), limitBytes, this::getSpillSpaceBytes);
    engine = createEngine();
  }

  private StageEngine createEngine() {
    StageEngine.Emitter emitter =
        (_, rows) -> {
          for (int row = 0; row < rows.rowCount(); row++) {
            outputRows.add(rows.getRow(row));
          }
        };
    return pipeline.createEngine(0, 0, new StageEngine.Context(emitter, disk, budget));
  }

  private long getSpillSpaceBytes() {
    peakBytes = Math.max(peakBytes, budget.getStatePool().getReservedBytes());
    return isDiskFull ? 0 : Long.MAX_VALUE;
  }

  void applyEvents(Batch events) {
    endCall(budget.awaitsEvictionSpace(disk));
    List<byte[]> batches = List.of(BatchCodec.encode(events));
    engine.acceptRows(0, BatchCodec.decode(evaluator.evaluate(batches).getRows(0, 0).batch()));
    do {
      endCall(budget.awaitsEvictionSpace(disk));
    } while (!engine.continueFlush());
    engine.maintainState();
    endCall(budget.awaitsEvictionSpace(disk));
  }

  void applySeal(SealMap region) {
    engine.beginStep(
        new SealStep(++stepCount, List.of(new SealStep.SourceAdvance(0, region, 0, List.of()))));
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = engine.continueStep();
      endCall(budget.awaitsEvictionSpaceInStep(disk, this::getStateBytes));
    }
  }

  /** Returns the size of the state file of a checkpoint. */
  int measureCheckpointBytes() throws IOException {
    Settlement settlement = engine.settleState(Set.of());
    while (!settlement.proceed()) {}
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    engine.writeSnapshot(new DataOutputStream(snapshot)).complete();
    return snapshot.size();
  }

  void restart() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    engine.writeSnapshot(new DataOutputStream(snapshot)).complete();
    engine.getSpillFiles();
    engine.close();
    engine = createEngine();
    SlicedIo restore =
        engine.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = restore.proceed();
      endCall(budget.awaitsEvictionSpaceInRestore(disk));
    }
  }

  long getStateBytes() {
    return engine.getStateStatistics().values().stream()
        .mapToLong(StateStatistics::memoryBytes)
        .sum();
  }

  private void endCall(boolean awaitsDiskSpace) {
    assertThat((double) Math.max(peakBytes, getStateBytes()))
        .as("the peak of the state's heap")
        .isLessThan(1.25 * (double) budget.getStatePool().getCapacityBytes() + 2 * MAX_SLICE_BYTES);
    if (awaitsDiskSpace) {
      isDiskFull = false;
      diskWaitCount++;
    }
  }

  @Override
  public void close() {
    engine.close();
  }
}
