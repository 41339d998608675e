package io.sealflow.testkit.bench;

import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.planner.Bundles;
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
import java.util.List;
import java.util.Map;

/**
 * Prints the CPU time per event of one replica of a pipeline file, collections included, and a
 * checksum of its sinks. Arguments: the file, the seconds of event time, and a seed.
 */
public final class ShapeBenchmark {
  private static final int ROUND_COUNT = 2;

  private final CompiledPipeline compiled;
  private final LocalPipeline pipeline;
  private final ShapeEvents events;
  private long nanos;

  private ShapeBenchmark(CompiledPipeline compiled, long seed) {
    this.compiled = compiled;
    events = new ShapeEvents(seed);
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
          (double) benchmark.nanos / benchmark.events.getEventCount(),
          collectionNanos / benchmark.events.getEventCount(),
          benchmark.computeChecksum());
    }
  }

  private void run(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      for (Source source : compiled.getTopology().sources()) {
        events
            .generateSecond(source, second)
            .forEach(batch -> pipeline.append(source.name(), batch));
        pipeline.seal(
            source.name(),
            second + 1 < secondCount ? SealMap.ofAllKeys(second * 1000L) : SealMap.FULL);
      }
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      pipeline.drain();
      nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
  }

  private long computeChecksum() {
    long checksum = 0;
    for (Sink sink : compiled.getTopology().sinks()) {
      for (Object row : pipeline.getRows(sink.name())) {
        checksum += ShapeEvents.hashRow(row);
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
