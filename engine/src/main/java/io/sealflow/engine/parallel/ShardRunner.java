package io.sealflow.engine.parallel;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The engine of one shard, and its pending input. No two threads use it at the same time. */
final class ShardRunner {
  /** What the shards of one thread share. */
  record Resources(
      FeedRouter router, MemoryBudget budget, CallbackPolicy policy, ArrayArena arena) {}

  private final int stageIndex;
  private final int shard;
  private final CompiledPipeline pipeline;
  private final Topology topology;
  private final Stage stage;
  private final Disk directory;
  private final Resources resources;
  private final ParallelPipeline.Settings settings;
  private final Queue<Delivery> inputs = new ArrayDeque<>();

  /** By output, the emitted batches whose feeds are not yet evaluated. */
  private final Map<Integer, List<byte[]>> emittedBatches = new TreeMap<>();

  private @Nullable StageEngine engine;

  /** Does a slice of the input that is being applied, and returns true after the last. */
  private @Nullable BooleanSupplier slices;

  private List<Delivery> outputs = new ArrayList<>();
  private long inputBytes;
  private long outputBytes;
  private long completedStep;

  ShardRunner(
      CompiledPipeline pipeline,
      int stageIndex,
      int shard,
      Resources resources,
      ParallelPipeline.Settings settings) {
    this.pipeline = pipeline;
    this.stageIndex = stageIndex;
    this.shard = shard;
    this.resources = resources;
    this.settings = settings;
    topology = pipeline.getTopology();
    stage = topology.stages().get(stageIndex);
    directory = settings.directory().openDirectory(stageIndex + "-" + shard);
  }

  int getStage() {
    return stageIndex;
  }

  long getInputBytes() {
    return inputBytes;
  }

  long getCompletedStep() {
    return completedStep;
  }

  boolean hasWork() {
    return slices != null || !inputs.isEmpty();
  }

  void addInput(Delivery input) {
    inputs.add(input);
    inputBytes += input instanceof Delivery.Rows rows ? rows.batch().length : 0;
  }

  /** Applies inputs until none is left, or until {@code maxOutputBytes} have been emitted. */
  void applyInputs(long maxOutputBytes) {
    outputBytes = 0;
    while (hasWork() && outputBytes < maxOutputBytes) {
      if (slices == null) {
        slices = beginInput(inputs.remove());
      }
      if (slices.getAsBoolean()) {
        slices = null;
        maintainState();
      }
    }
    routeEmittedBatches();
  }

  /** Removes and returns what other shards get from this one, in the order of emission. */
  List<Delivery> takeOutputs() {
    List<Delivery> taken = outputs;
    outputs = new ArrayList<>();
    return taken;
  }

  void closeEngine() {
    if (engine != null) {
      engine.close();
    }
  }

  private BooleanSupplier beginInput(Delivery input) {
    return switch (input) {
      case Delivery.Rows rows -> {
        inputBytes -= rows.batch().length;
        resources.arena.reset();
        getEngine().acceptRows(rows.feed(), BatchDecoder.decode(rows.batch(), resources.arena));
        yield getEngine()::continueFlush;
      }
      case Delivery.Step(int _, int _, SealStep step) -> {
        if (!stage.needsStep(step)) {
          yield () -> completeStep(step);
        }
        getEngine().beginStep(step);
        yield () -> getEngine().continueStep() && completeStep(step);
      }
    };
  }

  /** A shard that inherits this one's order gets the step at the same position. Returns true. */
  private boolean completeStep(SealStep step) {
    routeEmittedBatches();
    completedStep = step.number();
    for (int output : stage.outputs()) {
      for (int feedIndex : resources.router.getFeeds(getLog(output).group())) {
        Feed feed = topology.feeds().get(feedIndex);
        if (topology.stages().get(feed.stage()).mode().readsOneLog()) {
          outputs.add(new Delivery.Step(feed.stage(), shard, step));
        }
      }
    }
    return true;
  }

  private void maintainState() {
    for (boolean hasWork = engine != null; hasWork; ) {
      hasWork = getEngine().maintainState();
    }
  }

  /** Deletes the spill files that the engine no longer uses, unless it is within an input. */
  void deleteUnusedFiles() {
    if (engine != null && slices == null) {
      var usedNames = new HashSet<>(engine.getSpillFiles());
      directory.listNames().stream()
          .filter(
              name -> !usedNames.contains(name) && !name.startsWith(MemoryBudget.SCRATCH_PREFIX))
          .forEach(directory::delete);
    }
  }

  private void emitBatch(int output, Batch batch) {
    LogId log = getLog(output);
    settings.listener().accept(log, batch);
    if (!resources.router.getFeeds(log.group()).isEmpty()) {
      byte[] encoded = BatchCodec.encode(batch);
      emittedBatches.computeIfAbsent(output, _ -> new ArrayList<>()).add(encoded);
      outputBytes += encoded.length;
    }
  }

  private void routeEmittedBatches() {
    emittedBatches.forEach(
        (output, batches) ->
            outputs.addAll(resources.router.routeBatches(getLog(output), batches)));
    emittedBatches.clear();
  }

  private LogId getLog(int output) {
    return new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(shard);
  }

  /** Creates the engine on the thread that will run its custom components. */
  private StageEngine getEngine() {
    if (engine == null) {
      engine =
          pipeline.createEngine(
              stageIndex,
              shard,
              new StageEngine.Context(
                  this::emitBatch, directory, resources.budget, resources.policy));
    }
    return engine;
  }
}
