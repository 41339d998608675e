package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.SourceEvolution;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A plan as the next version of a cluster's pipeline: its list indexes are translated to ids.
 *
 * @param topology the cluster's topology once {@code version} is active
 */
public record NextVersion(Topology topology, PipelineVersion version) {
  /** An activation commits the deployment twice, in one metadata change of at most 16 MiB. */
  private static final int MAX_TOPOLOGY_BYTES = 7 << 20;

  /**
   * Appends {@code planned} to {@code current}.
   *
   * @throws IllegalArgumentException if a source cannot continue (see {@link SourceEvolution}), or
   *     the topology becomes too large
   */
  public static NextVersion allocateIds(
      PipelineVersions current, Topology planned, String fingerprint) {
    Topology deployed = current.topology();
    List<Source> sources = new ArrayList<>(deployed.sources());
    sources.replaceAll(source -> source.resolveInputHistory(current.getActive().number() - 1));
    List<Integer> sourceIds = new ArrayList<>();
    for (Source source : planned.sources()) {
      int id = sources.stream().map(Source::name).toList().indexOf(source.name());
      if (id < 0) {
        id = sources.size();
        sources.add(source.resolveInputHistory(0));
      } else {
        if (!current.getActive().sources().contains(id)) {
          SourceEvolution.checkReaddedSource(sources.get(id), source);
        }
        sources.set(id, SourceEvolution.evolveSource(sources.get(id), source));
      }
      sourceIds.add(id);
    }
    IdRange outputIds = createRange(deployed.outputs(), planned.outputs());
    PipelineVersion version =
        new PipelineVersion(
            current.getActive().number() + 1,
            fingerprint,
            PipelineVersion.State.ACTIVE,
            createRange(deployed.stages(), planned.stages()),
            createRange(deployed.feeds(), planned.feeds()),
            outputIds,
            sourceIds,
            planned.sinks().stream()
                .map(sink -> sink.withOutputs(toIds(sink.outputs(), outputIds)))
                .toList(),
            Barrier.ORIGIN,
            Map.of(),
            List.of(),
            List.of());
    Topology topology =
        new Topology(
            planned.name(),
            sources,
            append(deployed.stages(), planned.stages(), stage -> translateStage(stage, version)),
            append(deployed.feeds(), planned.feeds(), feed -> translateFeed(feed, version)),
            append(
                deployed.outputs(), planned.outputs(), output -> translateOutput(output, version)),
            mergeSinks(deployed.sinks(), version));
    NextVersion next = new NextVersion(topology, version);
    int sizeBytes =
        RecordCodec.of(Topology.class)
            .encode(next.createStoredTopology(), SoftwareRelease.CURRENT.maxLevel())
            .length;
    if (sizeBytes > MAX_TOPOLOGY_BYTES) {
      throw new IllegalArgumentException(
          "the topology of version %d has %d bytes, but the limit is %d"
              .formatted(version.number(), sizeBytes, MAX_TOPOLOGY_BYTES));
    }
    return next;
  }

  /** Returns the cluster's deployment once {@link #version} is active. */
  public Deployment createDeployment(int chunkCount) {
    return new Deployment(
        createStoredTopology(),
        version.fingerprint(),
        chunkCount,
        version.stages().start(),
        version.feeds().start(),
        version.outputs().start());
  }

  private Topology createStoredTopology() {
    return new Topology(
        topology.name(),
        topology.sources(),
        copyRange(topology.stages(), version.stages()),
        copyRange(topology.feeds(), version.feeds()),
        copyRange(topology.outputs(), version.outputs()),
        topology.sinks().stream()
            .map(
                sink ->
                    version.findSink(sink.name()) == null
                        ? sink.withSchema(EndedTopology.OMITTED_SCHEMA)
                        : sink)
            .toList());
  }

  private static <T> List<T> copyRange(List<T> elements, IdRange ids) {
    return List.copyOf(elements.subList(ids.start(), ids.end()));
  }

  /**
   * Returns whether {@code version} of {@code topology} has the stages, feeds and outputs of {@code
   * planned}.
   */
  public static boolean matchesPlan(Topology topology, PipelineVersion version, Topology planned) {
    return planned.sources().size() == version.sources().size()
        && matchesRange(
            topology.stages(),
            version.stages(),
            planned.stages(),
            stage -> translateStage(stage, version))
        && matchesRange(
            topology.feeds(),
            version.feeds(),
            planned.feeds(),
            feed -> translateFeed(feed, version))
        && matchesRange(
            topology.outputs(),
            version.outputs(),
            planned.outputs(),
            output -> translateOutput(output, version));
  }

  private static <T> boolean matchesRange(
      List<T> deployed, IdRange ids, List<T> planned, UnaryOperator<T> translate) {
    return copyRange(deployed, ids).equals(planned.stream().map(translate).toList());
  }

  private static IdRange createRange(List<?> deployed, List<?> planned) {
    return new IdRange(deployed.size(), deployed.size() + planned.size());
  }

  private static <T> List<T> append(List<T> deployed, List<T> planned, UnaryOperator<T> translate) {
    return Stream.concat(deployed.stream(), planned.stream().map(translate)).toList();
  }

  private static List<Integer> toIds(List<Integer> indexes, IdRange ids) {
    return indexes.stream().map(index -> ids.start() + index).toList();
  }

  private static Stage translateStage(Stage stage, PipelineVersion version) {
    return new Stage(
        stage.name(),
        stage.mode(),
        stage.shardCount(),
        stage.components(),
        toIds(stage.feeds(), version.feeds()),
        toIds(stage.outputs(), version.outputs()),
        stage.stepSources().stream().map(version.sources()::get).toList(),
        stage.isPrompt());
  }

  private static Feed translateFeed(Feed feed, PipelineVersion version) {
    LogGroup origin = feed.origin();
    int id =
        origin.kind() == LogGroup.Kind.SOURCE
            ? version.sources().get(origin.index())
            : version.outputs().start() + origin.index();
    return new Feed(
        new LogGroup(origin.kind(), id), version.stages().start() + feed.stage(), feed.awaited());
  }

  private static Output translateOutput(Output output, PipelineVersion version) {
    return new Output(
        output.name(),
        version.stages().start() + output.stage(),
        output.schema(),
        output.marksSteps());
  }

  /** A removed sink stays without outputs, so that its remaining records can be read. */
  private static List<Sink> mergeSinks(List<Sink> deployed, PipelineVersion version) {
    Map<String, Sink> sinks = new LinkedHashMap<>();
    deployed.forEach(sink -> sinks.put(sink.name(), sink.withOutputs(List.of())));
    version.sinks().forEach(sink -> sinks.put(sink.name(), sink));
    return List.copyOf(sinks.values());
  }
}
