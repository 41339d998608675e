package io.sealflow.engine.local;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An engine and its output logs. */
final class LocalReplica {
  /** A snapshot in progress, and the calls since its start, which the restored engine repeats. */
  private record PendingRestart(
      SnapshotWriter writer,
      ByteArrayOutputStream bytes,
      List<String> spillFiles,
      List<Runnable> calls,
      int maxCallCount) {}

  private final ArrayArena arena = new ArrayArena();
  private final CompiledPipeline pipeline;
  private final Stage stage;
  private final IntFunction<List<LogEntry>> outputLogs;
  private final Disk directory;
  private final Supplier<StageEngine> engineFactory;
  private StageEngine engine;
  private @Nullable PendingRestart pendingRestart;
  private int restartCount;
  private boolean isReplaying;

  LocalReplica(
      CompiledPipeline pipeline,
      int stageIndex,
      int shard,
      IntFunction<List<LogEntry>> outputLogs,
      Disk directory,
      MemoryBudget budget) {
    this.pipeline = pipeline;
    this.outputLogs = outputLogs;
    this.directory = directory;
    stage = pipeline.getTopology().stages().get(stageIndex);
    StageEngine.Emitter emitter =
        (output, batch) -> {
          if (!isReplaying) {
            outputLogs.apply(output).add(new LogEntry.Rows(BatchCodec.encode(batch)));
          }
        };
    StageEngine.Context context = new StageEngine.Context(emitter, directory, budget);
    engineFactory = () -> pipeline.createEngine(stageIndex, shard, context);
    engine = engineFactory.get();
  }

  StageEngine getEngine() {
    return engine;
  }

  List<LogEntry> getOutput(int output) {
    return outputLogs.apply(output);
  }

  /** Accepts {@code rows} in two calls, divided at {@code splitRow}, and flushes. */
  void applyRows(int feed, Batch rows, int splitRow) {
    runCall(
        () -> {
          acceptReusedArrays(feed, rows.slice(0, splitRow));
          acceptReusedArrays(feed, rows.slice(splitRow, rows.rowCount()));
          engine.flush();
        });
  }

  void applyStep(SealStep step) {
    runCall(
        () -> {
          engine.beginStep(step);
          for (boolean isComplete = false; !isComplete; ) {
            isComplete = engine.continueStep();
          }
          for (boolean hasWork = true; hasWork; ) {
            hasWork = engine.maintainState();
          }
        });

    for (int output : stage.outputs()) {
      if (pipeline.getTopology().outputs().get(output).marksSteps()) {
        getOutput(output).add(new LogEntry.StepComplete(step.number()));
      }
    }
  }

  /** With {@code retainsState}, the engine hands over its tables and cannot be used again. */
  InheritedState.Snapshot writeSnapshot(Set<String> settledComponents, boolean retainsState)
      throws IOException {
    if (pendingRestart != null) {
      finishRestart(pendingRestart, false);
    }
    Settlement settlement = engine.settleState(settledComponents);
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = settlement.proceed();
    }
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    engine.writeSnapshot(new DataOutputStream(snapshot)).complete();
    return new InheritedState.Snapshot(
        openInput(snapshot),
        directory,
        _ -> {},
        retainsState ? engine.retainState() : RetainedState.NONE);
  }

  /**
   * Replaces the engine with one that is restored from its snapshot and its spill files. Two of
   * three snapshots overlap the next one or two calls, as those of a worker do.
   */
  void restart() {
    if (pendingRestart != null) {
      return;
    }
    try {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      SnapshotWriter writer = engine.writeSnapshot(new DataOutputStream(bytes));
      while (writer.isBlocking()) {
        writer.proceed();
      }
      pendingRestart =
          new PendingRestart(
              writer, bytes, engine.getSpillFiles(), new ArrayList<>(), restartCount++ % 3);
      if (pendingRestart.maxCallCount == 0) {
        finishRestart(pendingRestart, false);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void runCall(Runnable call) {
    call.run();
    PendingRestart restart = pendingRestart;
    if (restart == null) {
      return;
    }
    restart.calls.add(call);
    try {
      boolean isWritten = restart.writer.proceed();
      if (isWritten || restart.calls.size() == restart.maxCallCount) {
        finishRestart(restart, isWritten);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void finishRestart(PendingRestart restart, boolean isWritten) throws IOException {
    pendingRestart = null;
    if (!isWritten) {
      restart.writer.complete();
    }
    engine.close();
    directory.listNames().stream()
        .filter(name -> !restart.spillFiles.contains(name))
        .forEach(directory::delete);
    engine = engineFactory.get();
    engine.readSnapshot(openInput(restart.bytes)).complete();
    isReplaying = true;
    restart.calls.forEach(Runnable::run);
    isReplaying = false;
  }

  private static DataInputStream openInput(ByteArrayOutputStream bytes) {
    return new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
  }

  /** Reuses arrays as a worker does, so that an engine which retains them gives wrong output. */
  private void acceptReusedArrays(int feed, Batch rows) {
    arena.reset();
    engine.acceptRows(feed, BatchDecoder.decode(BatchCodec.encode(rows), arena));
  }
}
