package io.sealflow.testkit.bench;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.simulator.Simulation;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Prints the CPU time per event of one replica of a pipeline file, collections included, and a
 * checksum of its sinks. Arguments: the file, the seconds of event time, and a seed. The values of
 * a field follow from its name; see {@code src/test/resources/shapes}.
 */
public final class ShapeBenchmark {
  private static final int EVENTS_PER_SECOND = 40_960;
  private static final int BATCH_ROW_COUNT = 4096;
  private static final int KEY_COUNT = 300_000;
  private static final int ROUND_COUNT = 2;

  /** The fraction of the events that a source has, if it is not 1. */
  private static final Map<String, Double> SOURCE_FRACTIONS =
      Map.of("payments", 0.95, "shipments", 0.5, "prices", 0.02);

  private final CompiledPipeline compiled;
  private final LocalPipeline pipeline;
  private final SplittableRandom random;
  private long eventCount;
  private long nanos;

  private ShapeBenchmark(CompiledPipeline compiled, long seed) {
    this.compiled = compiled;
    random = new SplittableRandom(seed);
    Disk disk = new Simulation(seed).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    pipeline =
        new LocalPipeline(compiled, disk, new LocalPipeline.Settings(seed, 1, Long.MAX_VALUE, 0));
  }

  public static void main(String[] arguments) throws IOException {
    CompiledPipeline compiled =
        new PipelineCompiler().compile(Bundles.load(Path.of(arguments[0]), List.of(), Map.of()));
    // The earlier rounds let the JIT compiler work.
    for (int round = 0; round < ROUND_COUNT; round++) {
      ShapeBenchmark benchmark = new ShapeBenchmark(compiled, Long.parseLong(arguments[2]));
      long collectionMillis = getCollectionMillis();
      benchmark.run(Integer.parseInt(arguments[1]));
      double collectionNanos = (getCollectionMillis() - collectionMillis) * 1e6;
      System.out.printf(
          "%.0f ns per event, and %.0f in collections; checksum %016x%n",
          (double) benchmark.nanos / benchmark.eventCount,
          collectionNanos / benchmark.eventCount,
          benchmark.computeChecksum());
    }
  }

  private void run(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      for (Source source : compiled.getTopology().sources()) {
        for (int from = 0; from < EVENTS_PER_SECOND; from += BATCH_ROW_COUNT) {
          pipeline.append(
              source.name(), generateBatch(source, (long) second * EVENTS_PER_SECOND + from));
        }
        pipeline.seal(
            source.name(),
            second + 1 < secondCount ? SealMap.ofAllKeys(second * 1000L) : SealMap.FULL);
      }
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      pipeline.drain();
      nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
  }

  private Batch generateBatch(Source source, long firstId) {
    BatchBuilder builder = new BatchBuilder(source.schema());
    for (long id = firstId; id < firstId + BATCH_ROW_COUNT; id++) {
      if (random.nextDouble() < SOURCE_FRACTIONS.getOrDefault(source.name(), 1.0)) {
        List<Object> row = new ArrayList<>();
        for (Field field : source.schema().fields()) {
          row.add(generateValue(source, field, id));
        }
        builder.addRow(row);
        eventCount++;
      }
    }
    return builder.build();
  }

  private Object generateValue(Source source, Field field, long id) {
    return switch (field.name()) {
      // Releases break ties between a price and an order differently, so there are none.
      case "time" ->
          2 * (id * 500 / EVENTS_PER_SECOND + random.nextInt(100))
              + (source.name().equals("prices") ? 1 : 0);
      case "order_id", "view_id" -> id * 0x9e3779b1L & 0xffffffffffL;
      case "customer_id", "product_id" -> drawKey();
      case "user_name", "page_name" ->
          field.name() + "/" + Long.toHexString(drawKey() * 0x9e3779b97f4a7c15L);
      default ->
          field.type() == FieldType.STRING
              ? field.name() + random.nextInt(8)
              : (Object) random.nextLong(-200, 10_000);
    };
  }

  /** About a Zipf distribution with the exponent 0.8. */
  private long drawKey() {
    return (long) (Math.pow(random.nextDouble(), 5) * KEY_COUNT);
  }

  private long computeChecksum() {
    long checksum = 0;
    for (Sink sink : compiled.getTopology().sinks()) {
      for (Object row : pipeline.getRows(sink.name())) {
        checksum += new SplittableRandom(row.hashCode()).nextLong();
      }
    }
    return checksum;
  }

  private static long getCollectionMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
