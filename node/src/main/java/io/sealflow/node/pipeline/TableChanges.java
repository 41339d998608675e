package io.sealflow.node.pipeline;

import io.sealflow.plan.StreamGraph;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a replacement does to the tables of sinks. */
final class TableChanges {
  private final SinkHistory history;
  private final StreamGraph graph;
  private final Set<String> acceptedNames;
  private final Map<String, ComponentStart> starts = new TreeMap<>();
  private final List<String> refusals = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();

  TableChanges(
      SinkHistory history, ChangeReport report, Topology planned, Set<String> acceptedNames) {
    this.history = history;
    graph = report.graph();
    VersionStatus status = history.status();
    this.acceptedNames = acceptedNames;
    PipelineVersion active = status.getVersions().getActive();
    for (Sink sink : planned.sinks()) {
      SinkKey key = sink.key();
      if (key != null) {
        starts.put(
            SinkKey.getTableName(sink.name()),
            chooseStart(sink, key, active.findSink(sink.name())));
        if (report.keptSeals().contains(sink.name())) {
          starts.put(SinkKey.getSealsName(sink.name()), ComponentStart.RESTORED);
        }
      }
    }
    for (Sink sink : active.sinks()) {
      if (sink.key() != null && !starts.containsKey(SinkKey.getTableName(sink.name()))) {
        lines.add("Sink " + sink.name() + " loses its table.");
        if (status.truncatedSinks().contains(sink.name())) {
          addRisk(
              sink.name(), "its table holds records that the sink has deleted", "discards them");
        }
      }
    }
  }

  Map<String, ComponentStart> getStarts() {
    return starts;
  }

  /** Adds the refused changes, and the lines of a dry run. */
  void addFindings(List<String> allRefusals, List<String> allLines) {
    allRefusals.addAll(refusals);
    allLines.addAll(lines);
  }

  private ComponentStart chooseStart(Sink sink, SinkKey key, @Nullable Sink previous) {
    if (previous != null
        && previous.key() != null
        && previous.key().fields().equals(key.fields())
        && key.matchesFields(sink.schema(), previous.schema())) {
      return ComponentStart.RESTORED;
    }
    lines.add(
        "Sink %s gets a table with the key %s, built from its retained records."
            .formatted(sink.name(), key.fields()));
    List<String> risks = history.findRisks(sink, key, findUpstreams(sink.name()));
    if (!risks.isEmpty()) {
      addRisk(sink.name(), String.join(", and ", risks), "builds it from the retained records");
    }
    return acceptedNames.contains(sink.name()) ? ComponentStart.EMPTY : ComponentStart.REBUILT;
  }

  private Set<String> findUpstreams(String sink) {
    Set<String> streams = new HashSet<>(Set.of(sink));
    for (String name : graph.findUpstreamComponents(sink)) {
      graph
          .getPipeline()
          .getComponent(name)
          .getInputs()
          .forEach(input -> streams.add(input.stream()));
    }
    return streams;
  }

  private void addRisk(String sink, String reason, String remedy) {
    if (acceptedNames.contains(sink)) {
      lines.add("  accepted: " + reason);
    } else {
      String refusal = "%s (--accept %s %s)".formatted(reason, sink, remedy);
      refusals.add(sink + ": " + refusal);
      lines.add("  REFUSED: " + refusal);
    }
  }
}
