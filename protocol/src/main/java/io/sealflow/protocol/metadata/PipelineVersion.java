package io.sealflow.protocol.metadata;

import io.sealflow.api.Schema;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One deployed bundle, and its part of the cluster's {@link Topology}. Each version appends its own
 * stages, feeds and outputs, so no id is reused. Sources and sinks keep their id by name.
 *
 * @param number rises by one with each replacement, from 1
 * @param fingerprint that of the version's bundle
 * @param sources the id of each source of the version's plan
 * @param sinks the version's sinks, with the ids of its outputs
 * @param lastEventTimes by source name, a time that no event before {@code start} exceeds; absent
 *     if the source has no such event
 * @param outputEnds the end of each of the version's output logs; empty while it is active
 * @param omittedSchemas in the stored record of a retired version, the names of the sinks whose
 *     schemas are omitted because the next version has them too
 */
public record PipelineVersion(
    int number,
    String fingerprint,
    State state,
    IdRange stages,
    IdRange feeds,
    IdRange outputs,
    List<Integer> sources,
    List<Sink> sinks,
    Barrier start,
    Map<String, Long> lastEventTimes,
    List<LogEnd> outputEnds,
    @SinceRevision(3) List<String> omittedSchemas)
    implements MetadataRecord {
  /** A version passes through the states in this order. */
  public enum State {
    /** Its shards process the input. */
    ACTIVE,
    /** Its shards have ended at a barrier, and the next version restores their checkpoints. */
    HANDOVER,
    /** Its shards only store their output logs, until those are truncated. */
    RETIRED
  }

  public static RecordKey getKey(int number) {
    return RecordKey.of(RecordKey.Kind.PIPELINE_VERSION, 0, number);
  }

  @Override
  public RecordKey getKey() {
    return getKey(number);
  }

  public boolean isActive() {
    return state == State.ACTIVE;
  }

  public @Nullable Sink findSink(String name) {
    return sinks.stream().filter(sink -> sink.name().equals(name)).findFirst().orElse(null);
  }

  /** Returns the end offset of each output log; empty while the version is active. */
  public Map<LogId, Long> getEndOffsets() {
    return outputEnds.stream().collect(Collectors.toMap(LogEnd::log, LogEnd::offset));
  }

  public PipelineVersion withStart(Barrier barrier, Map<String, Long> eventTimes) {
    return new PipelineVersion(
        number,
        fingerprint,
        state,
        stages,
        feeds,
        outputs,
        sources,
        sinks,
        barrier,
        eventTimes,
        outputEnds,
        omittedSchemas);
  }

  public PipelineVersion withState(State newState, List<LogEnd> ends) {
    return new PipelineVersion(
        number,
        fingerprint,
        newState,
        stages,
        feeds,
        outputs,
        sources,
        sinks,
        start,
        lastEventTimes,
        ends,
        omittedSchemas);
  }

  /** Returns the record to store once this version, which {@code next} follows, is retired. */
  public PipelineVersion createRetiredRecord(PipelineVersion next) {
    List<Sink> storedSinks = new ArrayList<>();
    List<String> omittedNames = new ArrayList<>();
    for (Sink sink : sinks) {
      Sink successor = next.findSink(sink.name());
      if (successor != null && successor.schema().equals(sink.schema())) {
        storedSinks.add(sink.withSchema(EndedTopology.OMITTED_SCHEMA));
        omittedNames.add(sink.name());
      } else {
        storedSinks.add(sink);
      }
    }
    return withSinks(storedSinks, omittedNames).withState(State.RETIRED, outputEnds);
  }

  /** Takes the {@link #omittedSchemas} from {@code nextSchemas}, which is by sink name. */
  PipelineVersion restoreSchemas(Map<String, Schema> nextSchemas) {
    return withSinks(
        sinks.stream()
            .map(
                sink ->
                    omittedSchemas.contains(sink.name())
                        ? sink.withSchema(Objects.requireNonNull(nextSchemas.get(sink.name())))
                        : sink)
            .toList(),
        List.of());
  }

  private PipelineVersion withSinks(List<Sink> newSinks, List<String> omittedNames) {
    return new PipelineVersion(
        number,
        fingerprint,
        state,
        stages,
        feeds,
        outputs,
        sources,
        List.copyOf(newSinks),
        start,
        lastEventTimes,
        outputEnds,
        List.copyOf(omittedNames));
  }
}
