package io.sealflow.node.pipeline;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.LogOrder;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.SinkKeys;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.SinkOrder;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the records that a cluster has retained of a sink give a new table the right
 * rows.
 *
 * @param running the bundle of the active version
 */
record SinkHistory(VersionStatus status, Bundle running) {
  /**
   * Returns why the table of {@code sink} could be wrong; nothing if it is right.
   *
   * @param upstreams the streams from which the new version computes {@code sink}
   */
  List<String> findRisks(Sink sink, SinkKey key, Set<String> upstreams) {
    List<String> risks = new ArrayList<>();
    if (status.truncatedSinks().contains(sink.name())) {
      risks.add("its table would lack the records that the sink has deleted");
    }
    List<PipelineVersion> versions = status.versions();
    if (versions.getFirst().number() > 1) {
      risks.add(
          "the versions before %d are too old to check".formatted(versions.getFirst().number()));
    }
    for (int index = 0; index < versions.size(); index++) {
      PipelineVersion version = versions.get(index);
      Sink earlier = version.findSink(sink.name());
      Map<String, Long> lastEventTimes =
          version.isActive() ? status.lastEventTimes() : versions.get(index + 1).lastEventTimes();
      if (earlier == null) {
        if (mayHaveEvents(version, upstreams, lastEventTimes)) {
          risks.add(
              "its table would lack the results of the events from before the sink was added");
        }
      } else if (!key.matchesFields(sink.schema(), earlier.schema())) {
        risks.add("its table would lack the earlier records that have other key fields or types");
      } else if (!hasOrder(version, earlier, key) || lacksTieOrder(earlier, sink, key)) {
        risks.add(
            "no order relates the earlier records of a key, so its table could keep a superseded one");
      }
    }
    return risks.stream().distinct().toList();
  }

  /** Only a source with a sealed time records whether it has had an event. */
  private boolean mayHaveEvents(
      PipelineVersion version, Set<String> upstreams, Map<String, Long> lastEventTimes) {
    List<Source> sources = status.deployment().topology().sources();
    return version.sources().stream()
        .map(sources::get)
        .filter(source -> upstreams.contains(source.name()))
        .anyMatch(
            source ->
                source.seal() == null
                    || !source.seal().isTimed()
                    || lastEventTimes.containsKey(source.name())
                    || status.unboundedSources().contains(source.name()));
  }

  /** Release 0.4.0 did not store whether one log held each key, so a build cannot use its order. */
  private static boolean lacksTieOrder(Sink earlier, Sink sink, SinkKey key) {
    return key.selectsByTime()
        && sink.holdsKey(key.fields())
        && earlier.order() == null
        && !earlier.holdsKey(key.fields());
  }

  /** A build reads one log after the other, so only their times relate the records of two logs. */
  private boolean hasOrder(PipelineVersion version, Sink earlier, SinkKey key) {
    if (key.selectsByTime()) {
      return earlier.findComparableTime(Objects.requireNonNull(key.timeField())) != null;
    }
    SinkOrder order = earlier.order();
    if (order == null && version.isActive()) {
      // Release 0.4.0 and earlier ones stored no order, and could mix the windows of one step.
      Analysis analysis = Bundles.analyze(running);
      LogOrder logs = LogOrder.find(analysis, earlier.name());
      if (logs != null && logs.dependsOnSteps(key.fields())) {
        return false;
      }
      order = SinkKeys.createOrder(analysis, earlier.name());
    }
    return (order != null && order.holdsKey(key.fields()))
        || !status
            .multiLogVersions()
            .getOrDefault(earlier.name(), List.of())
            .contains(version.number());
  }

  /** Returns the tables of a plan of release 0.4.0 that can have rows with another time field. */
  List<String> findTablesWithOtherTimes() {
    return status.getVersions().getActive().sinks().stream()
        .filter(sink -> sink.order() == null && sink.key() != null && sink.key().selectsByTime())
        .filter(
            sink ->
                status.versions().stream()
                    .anyMatch(version -> hasOtherTime(version.findSink(sink.name()), sink)))
        .map(Sink::name)
        .toList();
  }

  private static boolean hasOtherTime(@Nullable Sink earlier, Sink active) {
    SinkKey key = Objects.requireNonNull(active.key());
    SinkKey earlierKey = earlier == null ? null : earlier.key();
    return earlierKey != null
        && earlierKey.timeField() != null
        && !(earlierKey.timeField().equals(key.timeField())
            && earlierKey.seals().equals(key.seals()));
  }
}
