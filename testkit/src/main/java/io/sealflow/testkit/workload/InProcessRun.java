package io.sealflow.testkit.workload;

import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs a whole workload through three replicas on one thread, each with its own arrival order. */
public final class InProcessRun {
  public static final int REPLICA_COUNT = 3;
  private static final int ROUND_COUNT = 40;

  private final Topology topology;
  private final LocalPipeline pipeline;

  public InProcessRun(Workload workload, Map<String, String> plannerOptions) {
    WorkloadSettings settings = workload.getSettings();
    CompiledPipeline compiled =
        new PipelineCompiler()
            .compile(Bundles.create(workload.getFiles(), List.of(), plannerOptions));
    topology = compiled.getTopology();
    Disk disk =
        new Simulation(settings.seed()).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    pipeline =
        new LocalPipeline(
            compiled,
            disk,
            new LocalPipeline.Settings(settings.seed(), REPLICA_COUNT, Long.MAX_VALUE, 0));
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (SourceLoad source : workload.getSources()) {
        sendInterval(
            source,
            settings.getEndNanos() * round / ROUND_COUNT,
            settings.getEndNanos() * (round + 1) / ROUND_COUNT);
      }
      pipeline.drain();
    }
    pipeline.finish();
  }

  /** Returns the rows of every sink as the replicas with index {@code replica} emitted them. */
  public Map<String, List<Tuple>> getSinks(int replica) {
    Map<String, List<Tuple>> sinks = new LinkedHashMap<>();
    topology
        .sinks()
        .forEach(
            sink ->
                sinks.put(
                    sink.name(),
                    pipeline.getRows(sink.name(), replica).stream().map(Tuple::copyOf).toList()));
    return sinks;
  }

  public Topology getTopology() {
    return topology;
  }

  private void sendInterval(SourceLoad source, long startNanos, long endNanos) {
    for (int producer = 0; producer < source.producerCount(); producer++) {
      Batch events =
          source
              .generateEvents(
                  producer,
                  source.countSequences(producer, startNanos),
                  source.countSequences(producer, endNanos))
              .batch();
      if (events.rowCount() > 0) {
        pipeline.append(source.name(), events);
      }
    }
    MarkSchedule marks = source.marks();
    if (marks != null) {
      pipeline.seal(source.name(), SealMap.ofAllKeys(marks.getSealedMillis(endNanos)));
    }
  }
}
