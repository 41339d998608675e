package io.sealflow.protocol.metadata;

import io.sealflow.api.Schema;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The versions of the deployed pipeline, oldest first. The last one is active.
 *
 * @param topology the sources, stages, feeds, outputs and sinks of all versions
 */
public record PipelineVersions(Topology topology, List<PipelineVersion> versions) {
  /** Returns the only version of a pipeline that has not been replaced, which has no record. */
  public static PipelineVersions createInitial(Deployment deployment) {
    Topology topology = deployment.topology();
    return new PipelineVersions(
        topology,
        List.of(
            new PipelineVersion(
                1,
                deployment.fingerprint(),
                PipelineVersion.State.ACTIVE,
                new IdRange(0, topology.stages().size()),
                new IdRange(0, topology.feeds().size()),
                new IdRange(0, topology.outputs().size()),
                IntStream.range(0, topology.sources().size()).boxed().toList(),
                topology.sinks(),
                Barrier.ORIGIN,
                Map.of(),
                List.of(),
                List.of())));
  }

  /** Joins the stored records of a replaced pipeline. Both lists are ordered oldest first. */
  public static PipelineVersions joinRecords(
      Deployment deployment, List<EndedTopology> ended, List<PipelineVersion> stored) {
    List<PipelineVersion> versions = new ArrayList<>(stored);
    Map<String, Schema> nextSchemas = new HashMap<>();
    Map<String, Schema> latestSchemas = new HashMap<>();
    for (int index = versions.size() - 1; index >= 0; index--) {
      versions.set(index, versions.get(index).restoreSchemas(nextSchemas));
      for (Sink sink : versions.get(index).sinks()) {
        nextSchemas.put(sink.name(), sink.schema());
        latestSchemas.putIfAbsent(sink.name(), sink.schema());
      }
    }
    Topology active = deployment.storedTopology();
    return new PipelineVersions(
        new Topology(
            active.name(),
            active.sources(),
            joinElements(ended, EndedTopology::stages, active.stages()),
            joinElements(ended, EndedTopology::feeds, active.feeds()),
            joinElements(ended, EndedTopology::outputs, active.outputs()),
            active.sinks().stream()
                .map(
                    sink -> sink.withSchema(Objects.requireNonNull(latestSchemas.get(sink.name()))))
                .toList()),
        List.copyOf(versions));
  }

  private static <T> List<T> joinElements(
      List<EndedTopology> ended, Function<EndedTopology, List<T>> getElements, List<T> active) {
    return Stream.concat(ended.stream().map(getElements).flatMap(List::stream), active.stream())
        .toList();
  }

  public PipelineVersion getActive() {
    return versions.get(versions.size() - 1);
  }

  public PipelineVersion getVersion(int number) {
    return versions.get(number - versions.get(0).number());
  }

  public PipelineVersion getVersionOfStage(int stage) {
    for (int number = getActive().number(); number >= versions.get(0).number(); number--) {
      if (getVersion(number).stages().contains(stage)) {
        return getVersion(number);
      }
    }
    throw new IllegalArgumentException("no pipeline version has the stage " + stage);
  }

  /**
   * Returns the logs that the shards of {@code version} write to ingest nodes, and its cut logs.
   */
  public List<LogId> getWrittenLogs(PipelineVersion version) {
    List<LogId> logs = new ArrayList<>();
    for (int id = version.stages().start(); id < version.stages().end(); id++) {
      Stage stage = topology.stages().get(id);
      if (stage.mode().readsCuts()) {
        logs.add(new LogGroup(LogGroup.Kind.CUTS, id).getLog(0));
      } else if (stage.mode().hasWrittenOutputs()) {
        logs.addAll(getOutputLogs(stage.outputs()));
      }
    }
    return logs;
  }

  /** Returns the logs of a sink in {@code version}, by output and shard; empty if it has none. */
  public List<LogId> getSinkLogs(PipelineVersion version, String sinkName) {
    Sink sink = version.findSink(sinkName);
    return sink == null ? List.of() : getOutputLogs(sink.outputs());
  }

  private List<LogId> getOutputLogs(List<Integer> outputs) {
    List<LogId> logs = new ArrayList<>();
    for (int output : outputs) {
      int shardCount = topology.stages().get(topology.outputs().get(output).stage()).shardCount();
      for (int shard = 0; shard < shardCount; shard++) {
        logs.add(new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(shard));
      }
    }
    return logs;
  }

  /** Returns the logs of a sink in all versions, in the order in which consumers read them. */
  public List<LogId> getSinkLogs(String sinkName) {
    return versions.stream().flatMap(version -> getSinkLogs(version, sinkName).stream()).toList();
  }
}
