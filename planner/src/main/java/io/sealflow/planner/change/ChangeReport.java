package io.sealflow.planner.change;

import io.sealflow.plan.StreamGraph;
import io.sealflow.plan.WindowStart;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.topology.Bundle;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The result of {@link ChangeAnalyzer}.
 *
 * @param components those of the new pipeline in the order of its file, then the dropped ones
 * @param bundle the bundle to deploy if nothing is refused; its plan enforces the first windows
 * @param graph that of the bundle's plan
 * @param settledComponents the restored components whose logic changes
 * @param drainedComponents by component in which no record may wait at the switch, the components
 *     whose new code or state expiry such a record would reach
 * @param keptSeals the sinks with a table whose streams keep their seal terms
 */
public record ChangeReport(
    List<ComponentChange> components,
    Bundle bundle,
    StreamGraph graph,
    List<String> settledComponents,
    Map<String, Set<String>> drainedComponents,
    Set<String> keptSeals) {
  /** Returns a sentence for each refused component, with the reason and the remedy. */
  public List<String> getRefusals() {
    return components.stream()
        .filter(ComponentChange::isRefused)
        .map(change -> change.name() + ": " + describeRisk(change))
        .toList();
  }

  /** Returns how each component of the new pipeline starts, by name. */
  public Map<String, ComponentStart> getStarts() {
    Map<String, ComponentStart> starts = new TreeMap<>();
    for (ComponentChange change : components) {
      if (change.start() != null) {
        starts.put(change.name(), change.start());
      }
    }
    return starts;
  }

  /** As {@link #getStarts}, but tells apart the components whose state must be settled. */
  public Map<String, ComponentStart> getHandoverStarts() {
    Map<String, ComponentStart> starts = getStarts();
    settledComponents.forEach(name -> starts.put(name, ComponentStart.RESTORED_SETTLED));
    drainedComponents.keySet().forEach(name -> starts.put(name, ComponentStart.RESTORED_DRAINED));
    return starts;
  }

  /**
   * Returns the text of a dry run.
   *
   * @param lastEventTimes as for {@link StreamGraph#startAfter}, if the barrier were now
   */
  public String render(Map<String, Long> lastEventTimes) {
    StreamGraph started = graph.startAfter(lastEventTimes);
    List<String> lines = new ArrayList<>();
    for (ComponentChange change : components) {
      lines.add("%-8s %s".formatted(getLabel(change.kind()), change.name()));
      List<String> details = new ArrayList<>(change.details());
      if (change.start() == ComponentStart.COMPLETE_WINDOWS) {
        details.add(describeStart(Objects.requireNonNull(started.findWindowStart(change.name()))));
      }
      for (String name : drainedComponents.getOrDefault(change.name(), Set.of())) {
        details.add(
            "no record may wait here at the switch (--accept %s gives such records its new definition)"
                .formatted(name));
      }
      if (change.risk() != null) {
        details.add((change.isAccepted() ? "accepted: " : "REFUSED: ") + describeRisk(change));
      }
      details.forEach(detail -> lines.add(" ".repeat(11) + detail));
    }
    lines.add(summarize());
    return String.join("\n", lines) + "\n";
  }

  private String summarize() {
    List<String> counts = new ArrayList<>();
    for (ComponentChange.Kind kind : ComponentChange.Kind.values()) {
      long count = components.stream().filter(change -> change.kind() == kind).count();
      counts.add(count + " " + getLabel(kind));
    }
    return "Components: " + String.join(", ", counts) + ". Refused: " + getRefusals().size() + ".";
  }

  private static String describeStart(WindowStart start) {
    String window =
        Objects.equals(start.lastPartialValue(), WindowStart.NONE)
            ? "the first " + start.field() + " that starts after all events before the switch"
            : start.field() + " = " + Instant.ofEpochMilli(start.findFirstCompleteValue());
    return "first complete window: " + window;
  }

  private static String describeRisk(ComponentChange change) {
    ComponentChange.Risk risk = Objects.requireNonNull(change.risk());
    return change.isAccepted() ? risk.reason() : risk.reason() + " (" + risk.remedy() + ")";
  }

  private static String getLabel(ComponentChange.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
