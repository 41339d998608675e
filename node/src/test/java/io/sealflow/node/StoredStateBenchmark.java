package io.sealflow.node;

import io.sealflow.api.FieldType;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.Hashes;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.store.budget.NodeBudget;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;

/**
 * Measures one engine whose state is on a real disk. Arguments: the keys ({@code history}, {@code
 * random} or {@code uuid}), their number, the state cache in MiB, and the parent of a temporary
 * directory. Each key first gets a row. The measured rows follow: as many new keys, or those of the
 * workload {@code history}.
 */
public final class StoredStateBenchmark {
  private static final int BATCH_ROW_COUNT = 8192;
  private static final String PIPELINE =
      """
      pipeline: stored
      sources: {events: {fields: {id: %s}}}
      components: {results: {type: threshold, input: events, by: [id], when: "count(*) >= 1000000"}}
      sinks: [results]
      """;

  private final String kind;
  private final long keyCount;
  private final StageEngine engine;
  private final Semaphore finishedTasks = new Semaphore(0);

  private StoredStateBenchmark(String kind, long keyCount, long cacheBytes, Path directory) {
    this.kind = kind;
    this.keyCount = keyCount;
    Executor threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    Disk disk = new FileDisk(directory, Runnable::run, threads, Throwable::printStackTrace);
    String text = PIPELINE.formatted(kind.equals("uuid") ? "string" : "int64");
    CompiledPipeline pipeline =
        new PipelineCompiler().compile(Bundles.create(text, Map.of("shards", "1")));
    StateExecutors executors =
        StateExecutors.create(threads, new MemoryPool(cacheBytes / 5))
            .withListener(finishedTasks::release);
    NodeBudget budget = new NodeBudget(cacheBytes * 4 / 5);
    engine =
        pipeline.createEngine(
            0,
            0,
            new StageEngine.Context(
                (_, _) -> {}, disk, budget, CallbackPolicy.UNLIMITED, executors));
  }

  public static void main(String[] arguments) throws IOException {
    long keyCount = Long.parseLong(arguments[1]);
    Path directory = Files.createTempDirectory(Path.of(arguments[3]), "state");
    var benchmark =
        new StoredStateBenchmark(
            arguments[0], keyCount, Long.parseLong(arguments[2]) << 20, directory);
    benchmark.fillState();
    benchmark.measureRows("measured", keyCount, 2 * keyCount);
    benchmark.engine.close();
    DirectoryTrees.delete(directory);
  }

  /** A method of its own, so that a profile can exclude it. */
  private void fillState() {
    measureRows("fill", 0, keyCount);
  }

  private void measureRows(String phase, long fromRow, long toRow) {
    long startNanos = System.nanoTime();
    long startThreadNanos = getThreadNanos();
    long startProcessNanos = getProcessNanos();
    long startMissCount = getStatistics().missCount();
    for (long row = fromRow; row < toRow; row += BATCH_ROW_COUNT) {
      engine.acceptRows(0, Batch.of(BATCH_ROW_COUNT, createKeys(row)));
      do {
        engine.maintainState();
        while (engine.awaitsDisk()) {
          finishedTasks.acquireUninterruptibly();
        }
      } while (!engine.continueFlush());
    }
    double rowCount = toRow - fromRow;
    System.out.printf(
        "%s %s: ns per row: %.0f elapsed, %.0f on the engine's thread, %.0f on all; %.1f%% misses; %d MiB on disk%n",
        kind,
        phase,
        (System.nanoTime() - startNanos) / rowCount,
        (getThreadNanos() - startThreadNanos) / rowCount,
        (getProcessNanos() - startProcessNanos) / rowCount,
        100 * (getStatistics().missCount() - startMissCount) / rowCount,
        getStatistics().diskBytes() >> 20);
  }

  private Column createKeys(long firstRow) {
    long[] values = new long[BATCH_ROW_COUNT];
    Arrays.setAll(values, index -> createKey(firstRow + index));
    if (!kind.equals("uuid")) {
      return Column.of(FieldType.INT64, values);
    }
    String[] dictionary = new String[BATCH_ROW_COUNT];
    Arrays.setAll(dictionary, index -> new UUID(values[index], ~values[index]).toString());
    return new Column(
        FieldType.STRING, LongStream.range(0, BATCH_ROW_COUNT).toArray(), null, dictionary, false);
  }

  private long createKey(long row) {
    long bits = Hashes.combine(0, row);
    if (!kind.equals("history")) {
      return bits;
    }
    if (row < keyCount) {
      return row * 1_000_000_007 % keyCount;
    }
    return (bits >>> 16) % ((bits & 0xFFFF) < 0.9 * 0x10000 ? keyCount * 3 / 100 : keyCount);
  }

  private StateStatistics getStatistics() {
    return engine.getStateStatistics().get("results");
  }

  private static long getThreadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
