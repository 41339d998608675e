package io.sealflow.engine.parallel;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.store.budget.NodeBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipeline on several threads of this process, with one replica of each shard and no logs.
 *
 * <p>It works in rounds. In each, all shards apply their pending input in parallel. Between two
 * rounds, the caller's thread passes their output on in a fixed order. All shards of a stage thus
 * get their input in one order, which takes the place of the sequencer's cuts.
 */
public final class ParallelPipeline implements AutoCloseable {
  /**
   * How the pipeline runs.
   *
   * @param directory for spill files
   * @param memoryLimitBytes for the rows that wait for seals. Cached state may take as much again,
   *     and the rows between stages a part of that
   * @param callbackTimeout as in {@link CallbackPolicy}
   * @param callbackFilter used by all threads
   * @param listener receives each emitted batch on its shard's thread, and must not retain it
   */
  public record Settings(
      int threadCount,
      Disk directory,
      long memoryLimitBytes,
      @Nullable Duration callbackTimeout,
      CallbackFilter callbackFilter,
      BiConsumer<LogId, Batch> listener) {}

  private record Worker(ExecutorService thread, List<ShardRunner> runners) {}

  /** The most events that {@link #evaluateEvents} joins, unless one batch has more. */
  public static final int SPAN_ROW_COUNT = FeedRouter.SPAN_ROW_COUNT;

  /** A round of this size takes over 10 ms, so the barrier that ends it costs little. */
  private static final long MAX_ROUND_BYTES = 64 << 20;

  private static final int ROUNDS_PER_DELETION = 16;

  private final Topology topology;
  private final ThreadLocal<FeedRouter> sourceRouters;
  private final List<Worker> workers = new ArrayList<>();

  /** By stage and shard. A table has no shards here. */
  private final List<List<ShardRunner>> runners = new ArrayList<>();

  /** Ends the wait for a round, even if a custom component never returns. */
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  private final long roundBytes;
  private long addedBytes;
  private long stepNumber;
  private long roundCount;

  public ParallelPipeline(CompiledPipeline pipeline, Settings settings) {
    topology = pipeline.getTopology();
    sourceRouters = ThreadLocal.withInitial(() -> new FeedRouter(pipeline));
    roundBytes = Math.clamp(settings.memoryLimitBytes() / 8, 1, MAX_ROUND_BYTES);
    int shardCount = topology.stages().stream().mapToInt(ParallelPipeline::countShards).sum();
    int threadCount = Math.clamp(shardCount, 1, settings.threadCount());
    var policy =
        new CallbackPolicy(
            settings.callbackTimeout(), settings.callbackFilter(), failure::completeExceptionally);
    List<ShardRunner.Resources> resources = new ArrayList<>();
    // As on a worker, only one thread uses the static fields of a custom class.
    List<CompiledPipeline> copies =
        Stream.generate(pipeline::withPrivateClasses).limit(threadCount).toList();
    for (int index = 0; index < threadCount; index++) {
      var threads = Thread.ofPlatform().daemon().name("shards-" + index).factory();
      workers.add(new Worker(Executors.newSingleThreadExecutor(threads), new ArrayList<>()));
      MemoryBudget budget = new NodeBudget(settings.memoryLimitBytes() / threadCount);
      resources.add(
          new ShardRunner.Resources(new FeedRouter(pipeline), budget, policy, new ArrayArena()));
    }
    int workerIndex = 0;
    for (int stage = 0; stage < topology.stages().size(); stage++) {
      runners.add(new ArrayList<>());
      for (int shard = 0; shard < countShards(topology.stages().get(stage)); shard++) {
        var runner =
            new ShardRunner(
                copies.get(workerIndex), stage, shard, resources.get(workerIndex), settings);
        runners.getLast().add(runner);
        workers.get(workerIndex).runners.add(runner);
        workerIndex = (workerIndex + 1) % threadCount;
      }
    }
  }

  /** Runs the stateless components on the encoded events of {@code source}. Thread-safe. */
  public List<Delivery.Rows> evaluateEvents(int source, List<byte[]> batches) {
    LogId log = new LogGroup(LogGroup.Kind.SOURCE, source).getLog(0);
    return sourceRouters.get().routeBatches(log, batches);
  }

  /** Adds a result of {@link #evaluateEvents}. None of its events may be in a closed region. */
  public void addRows(List<Delivery.Rows> deliveries) {
    for (Delivery.Rows rows : deliveries) {
      deliver(rows);
      addedBytes += rows.batch().length;
    }
    if (addedBytes >= roundBytes) {
      drain();
    }
  }

  /** Closes {@code regions}, which are by source, behind the added rows; then drains. */
  public void closeRegions(SortedMap<Integer, SealMap> regions) {
    List<SealStep.SourceAdvance> advances = new ArrayList<>();
    for (Map.Entry<Integer, SealMap> entry : regions.entrySet()) {
      advances.add(new SealStep.SourceAdvance(entry.getKey(), entry.getValue(), 0, List.of()));
    }
    SealStep step = new SealStep(++stepNumber, advances);
    BitSet waitingStages = new BitSet();
    for (int stage = 0; stage < runners.size(); stage++) {
      waitingStages.set(stage, !topology.stages().get(stage).mode().readsOneLog());
    }
    while (!waitingStages.isEmpty()) {
      int[] readyStages = waitingStages.stream().filter(this::hasAwaitedOutput).toArray();
      for (int stage : readyStages) {
        waitingStages.clear(stage);
        for (int shard = 0; shard < runners.get(stage).size(); shard++) {
          deliver(new Delivery.Step(stage, shard, step));
        }
      }
      if (!runRound() && readyStages.length == 0) {
        throw new IllegalStateException("the stages " + waitingStages + " await each other");
      }
    }
    drain();
  }

  /** Applies all added rows, and what they cause. */
  public void drain() {
    addedBytes = 0;
    for (boolean hasWork = true; hasWork; ) {
      hasWork = runRound();
    }
  }

  @Override
  public void close() {
    try {
      if (!failure.isDone()) {
        runOnWorkers(runners.stream().flatMap(List::stream).toList(), ShardRunner::closeEngine);
      }
    } finally {
      workers.forEach(worker -> worker.thread.shutdownNow());
    }
  }

  /** Returns whether the stages that {@code stage} awaits have completed the present step. */
  private boolean hasAwaitedOutput(int stage) {
    return topology.stages().get(stage).feeds().stream()
        .map(topology.feeds()::get)
        .filter(feed -> feed.awaited() && feed.origin().kind() == LogGroup.Kind.OUTPUT)
        .flatMap(feed -> runners.get(getWriter(feed)).stream())
        .allMatch(runner -> runner.getCompletedStep() == stepNumber);
  }

  /** Returns false if no shard has work. */
  private boolean runRound() {
    List<ShardRunner> pending =
        runners.stream().flatMap(List::stream).filter(ShardRunner::hasWork).toList();
    if (pending.isEmpty()) {
      return false;
    }
    BitSet blockedStages = findBlockedStages();
    List<ShardRunner> unblocked =
        pending.stream().filter(runner -> !blockedStages.get(runner.getStage())).toList();
    // On a cycle, every stage may be blocked by the next.
    List<ShardRunner> selected = unblocked.isEmpty() ? pending : unblocked;
    long maxOutputBytes = Math.ceilDiv(roundBytes, selected.size());
    runOnWorkers(selected, runner -> runner.applyInputs(maxOutputBytes));
    selected.forEach(runner -> runner.takeOutputs().forEach(this::deliver));
    if (++roundCount % ROUNDS_PER_DELETION == 0) {
      runOnWorkers(runners.stream().flatMap(List::stream).toList(), ShardRunner::deleteUnusedFiles);
    }
    return true;
  }

  /** Finds the stages with a reader whose pending input exceeds two rounds. */
  private BitSet findBlockedStages() {
    BitSet stages = new BitSet();
    for (Feed feed : topology.feeds()) {
      if (feed.origin().kind() == LogGroup.Kind.OUTPUT
          && runners.get(feed.stage()).stream().mapToLong(ShardRunner::getInputBytes).sum()
              > 2 * roundBytes) {
        stages.set(getWriter(feed));
      }
    }
    return stages;
  }

  private void runOnWorkers(List<ShardRunner> selected, Consumer<ShardRunner> action) {
    var selectedSet = new HashSet<>(selected);
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    for (Worker worker : workers) {
      List<ShardRunner> own = worker.runners.stream().filter(selectedSet::contains).toList();
      if (!own.isEmpty()) {
        tasks.add(CompletableFuture.runAsync(() -> runGuarded(own, action), worker.thread));
      }
    }
    CompletableFuture.anyOf(
            failure, CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new)))
        .join();
  }

  private void runGuarded(List<ShardRunner> own, Consumer<ShardRunner> action) {
    try {
      own.forEach(action);
    } catch (RuntimeException | Error error) {
      failure.completeExceptionally(error);
      throw error;
    }
  }

  private void deliver(Delivery delivery) {
    runners.get(delivery.stage()).get(delivery.shard()).addInput(delivery);
  }

  private int getWriter(Feed feed) {
    return topology.outputs().get(feed.origin().index()).stage();
  }

  private static int countShards(Stage stage) {
    return stage.mode().readsRows() ? stage.shardCount() : 0;
  }
}
