package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The bundle of the active pipeline version. Its size does not depend on the number of versions.
 *
 * @param storedTopology its lists begin at the ids {@code firstStage}, {@code firstFeed} and {@code
 *     firstOutput}; {@link EndedTopology} records hold the elements before those
 * @param fingerprint the SHA-256 of the encoded {@link Bundle}, in hexadecimal
 * @param chunkCount the number of {@link BundleChunk} records
 */
public record Deployment(
    Topology storedTopology,
    String fingerprint,
    int chunkCount,
    @SinceRevision(3) int firstStage,
    @SinceRevision(3) int firstFeed,
    @SinceRevision(3) int firstOutput)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.DEPLOYMENT, 0, 0);

  private static final Stage PLACEHOLDER_STAGE =
      new Stage("", Stage.Mode.SEAL, 0, List.of(), List.of(), List.of(), List.of());
  private static final Feed PLACEHOLDER_FEED =
      new Feed(new LogGroup(LogGroup.Kind.SOURCE, 0), 0, false);
  private static final Output PLACEHOLDER_OUTPUT =
      new Output("", 0, EndedTopology.OMITTED_SCHEMA, false);

  public Deployment(Topology topology, String fingerprint, int chunkCount) {
    this(topology, fingerprint, chunkCount, 0, 0, 0);
  }

  /**
   * Returns the topology, indexed by the cluster's ids. The elements of ended versions may be
   * placeholders, and removed sinks may lack schemas; {@link PipelineVersions#topology} has both.
   */
  public Topology topology() {
    return new Topology(
        storedTopology.name(),
        storedTopology.sources(),
        padList(PLACEHOLDER_STAGE, firstStage, storedTopology.stages()),
        padList(PLACEHOLDER_FEED, firstFeed, storedTopology.feeds()),
        padList(PLACEHOLDER_OUTPUT, firstOutput, storedTopology.outputs()),
        storedTopology.sinks());
  }

  /**
   * Returns this deployment with the retention of each source and sink that {@code other} has too.
   */
  public Deployment withRetentionsOf(Topology other) {
    Map<String, Long> retentions =
        other.sinks().stream().collect(Collectors.toMap(Sink::name, Sink::retentionMillis));
    List<Sink> sinks =
        storedTopology.sinks().stream()
            .map(
                sink ->
                    sink.withRetention(
                        retentions.getOrDefault(sink.name(), sink.retentionMillis())))
            .toList();
    Map<String, Long> sourceRetentions =
        other.sources().stream().collect(Collectors.toMap(Source::name, Source::retentionMillis));
    List<Source> sources =
        storedTopology.sources().stream()
            .map(
                source ->
                    source.withRetention(
                        sourceRetentions.getOrDefault(source.name(), source.retentionMillis())))
            .toList();
    Topology topology =
        new Topology(
            storedTopology.name(),
            sources,
            storedTopology.stages(),
            storedTopology.feeds(),
            storedTopology.outputs(),
            sinks);
    return new Deployment(topology, fingerprint, chunkCount, firstStage, firstFeed, firstOutput);
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }

  private static <T> List<T> padList(T placeholder, int firstIndex, List<T> elements) {
    return firstIndex == 0
        ? elements
        : new AbstractList<>() {
          @Override
          public T get(int index) {
            return Objects.checkIndex(index, size()) < firstIndex
                ? placeholder
                : elements.get(index - firstIndex);
          }

          @Override
          public int size() {
            return firstIndex + elements.size();
          }
        };
  }
}
