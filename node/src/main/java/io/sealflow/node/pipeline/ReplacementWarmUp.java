package io.sealflow.node.pipeline;

import io.sealflow.protocol.control.ReplacementMessages.BarrierReport;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.EndedTopology;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.NextVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Runs the code that an ingest node needs only during a replacement. The JVM links it on first use,
 * which would block the event loops of all ingest nodes at once, for 30 to 40 ms in each of two
 * phases (journal/replacement.md).
 */
public final class ReplacementWarmUp {
  private ReplacementWarmUp() {}

  /**
   * Rehearses the replacement of {@code compiled} by itself. It does not belong on an event loop.
   */
  public static void linkReplacementCode(CompiledPipeline compiled) {
    Topology topology = compiled.getTopology();
    Deployment deployment = new Deployment(topology, "", 1);
    PipelineVersions first = PipelineVersions.createInitial(deployment);
    NextVersion next = NextVersion.allocateIds(first, topology, "");
    Map<String, ComponentStart> components = Map.of("", ComponentStart.RESTORED);
    Replacement replacement =
        copyRecord(
            Replacement.class,
            new Replacement(
                0,
                Replacement.Phase.COMPILING,
                new Replacement.Timeout(0, 0),
                next.createDeployment(1),
                next.version(),
                components,
                List.of(),
                List.of(),
                new Barrier(0, List.of(new long[1])),
                List.of(new LogEnd(new LogGroup(LogGroup.Kind.OUTPUT, 0).getLog(0), 0, 0)),
                "",
                false,
                List.of()));
    copyRecord(Handover.class, new Handover(Map.of("", SealMap.EMPTY), components));
    copyRecord(
        BarrierReport.class,
        new BarrierReport(0, 0, 0, true, null, Set.of(), List.of(), List.of()));
    CompiledPipeline translated =
        ActivePipeline.translateIds(
            compiled,
            PipelineVersions.joinRecords(
                replacement.deployment(),
                List.of(
                    copyRecord(
                        EndedTopology.class,
                        EndedTopology.of(1, deployment, replacement.deployment()))),
                List.of(first.getActive(), replacement.version())));
    for (int source : replacement.version().sources()) {
      translated.createEvaluator(new LogGroup(LogGroup.Kind.SOURCE, source));
    }
  }

  private static <T> T copyRecord(Class<T> type, T value) {
    RecordCodec<T> codec = RecordCodec.of(type);
    return codec.decodeWithLevel(codec.encodeWithLevel(value, SoftwareRelease.CURRENT.maxLevel()));
  }
}
