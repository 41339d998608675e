package io.sealflow.engine.local;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.Handover;
import io.sealflow.protocol.engine.MemoryBudget;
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
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** An engine and its output logs. */
final class LocalReplica {
  private final ArrayArena arena = new ArrayArena();
  private final CompiledPipeline pipeline;
  private final Stage stage;
  private final IntFunction<List<LogEntry>> outputLogs;
  private final Disk directory;
  private final Supplier<StageEngine> engineFactory;
  private StageEngine engine;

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
        (output, batch) ->
            outputLogs.apply(output).add(new LogEntry.Rows(BatchCodec.encode(batch)));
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
    acceptReusedArrays(feed, rows.slice(0, splitRow));
    acceptReusedArrays(feed, rows.slice(splitRow, rows.rowCount()));
    engine.flush();
  }

  void applyStep(SealStep step) {
    engine.beginStep(step);
    boolean isComplete = false;
    while (!isComplete) {
      isComplete = engine.continueStep();
    }
    for (int output : stage.outputs()) {
      if (pipeline.getTopology().outputs().get(output).marksSteps()) {
        getOutput(output).add(new LogEntry.StepComplete(step.number()));
      }
    }
  }

  Handover.Snapshot writeSnapshot() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    engine.writeSnapshot(new DataOutputStream(snapshot)).complete();
    return new Handover.Snapshot(
        new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())), directory);
  }

  /** Replaces the engine with one that is restored from its snapshot and its spill files. */
  void restart() {
    try {
      Handover.Snapshot snapshot = writeSnapshot();
      List<String> usedFiles = engine.getSpillFiles();
      directory.listNames().stream()
          .filter(name -> !usedFiles.contains(name))
          .forEach(directory::delete);
      engine.close();
      engine = engineFactory.get();
      engine.readSnapshot(snapshot.input()).complete();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Reuses arrays as a worker does, so that an engine which retains them gives wrong output. */
  private void acceptReusedArrays(int feed, Batch rows) {
    arena.reset();
    engine.acceptRows(feed, BatchDecoder.decode(BatchCodec.encode(rows), arena));
  }
}
