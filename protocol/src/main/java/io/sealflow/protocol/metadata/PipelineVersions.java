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
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The versions of the deployed pipeline, oldest first. The last one is active.
 *
 * @param topology the sources, stages, feeds, outputs and sinks of all versions
 * @param generations by stage, the results of its reshardings, oldest first
 */
public record PipelineVersions(
    Topology topology,
    List<PipelineVersion> versions,
    Map<Integer, List<ShardGeneration>> generations) {
  public PipelineVersions(Topology topology, List<PipelineVersion> versions) {
    this(topology, versions, Map.of());
  }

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

  /** Returns these versions with {@code all} generations, which are in their order. */
  PipelineVersions withGenerations(List<ShardGeneration> all) {
    return new PipelineVersions(
        topology, versions, all.stream().collect(Collectors.groupingBy(ShardGeneration::stage)));
  }

  public StageShards getShards(int stage) {
    return new StageShards(
        topology.stages().get(stage), generations.getOrDefault(stage, List.of()));
  }

  /** Returns the shards that write the logs of the output {@code group}. */
  public StageShards getWriters(LogGroup group) {
    return getShards(topology.outputs().get(group.index()).stage());
  }

  /** Returns the ends of the logs that the reshardings of {@code version} have ended. */
  public List<LogEnd> getParentEnds(PipelineVersion version) {
    return version.stages().stream()
        .boxed()
        .flatMap(stage -> getShards(stage).streamLogEnds())
        .toList();
  }

  /** Returns the ends of all output logs that a replacement or a resharding has ended. */
  public List<LogEnd> getOutputEnds() {
    return Stream.concat(
            versions.stream().flatMap(version -> version.outputEnds().stream()),
            getParentEnds(getActive()).stream())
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

  /**
   * Returns the logs of a sink in {@code version}, or none if it lacks the sink. A resharding only
   * appends to them.
   */
  public List<LogId> getSinkLogs(PipelineVersion version, String sinkName) {
    Sink sink = version.findSink(sinkName);
    return sink == null ? List.of() : getOutputLogs(sink.outputs());
  }

  /** Orders the logs by generation, output and shard. */
  private List<LogId> getOutputLogs(List<Integer> outputs) {
    List<LogId> logs = new ArrayList<>();
    Map<Integer, List<LogId>> logsBySequence = new TreeMap<>();
    for (int output : outputs) {
      LogGroup group = new LogGroup(LogGroup.Kind.OUTPUT, output);
      StageShards shards = getWriters(group);
      IntStream.range(0, shards.stage().shardCount()).mapToObj(group::getLog).forEach(logs::add);
      for (ShardGeneration generation : shards.generations()) {
        logsBySequence
            .computeIfAbsent(generation.sequence(), sequence -> new ArrayList<>())
            .addAll(generation.shards().stream().mapToObj(group::getLog).toList());
      }
    }
    logsBySequence.values().forEach(logs::addAll);
    return logs;
  }

  /** Returns the logs of a sink in all versions, in the order in which consumers read them. */
  public List<LogId> getSinkLogs(String sinkName) {
    return versions.stream().flatMap(version -> getSinkLogs(version, sinkName).stream()).toList();
  }
}
