package io.sealflow.analyzer.report;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.Phrases;
import io.sealflow.analyzer.StateGrowth;
import io.sealflow.model.Sink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The placements, state and waits of an earlier JSON report, against which a changed pipeline is
 * checked.
 */
public final class Baseline {
  private record Placement(
      Coordination coordination, List<String> partitionKey, boolean isStateKept) {}

  private final Map<String, Placement> placements = new HashMap<>();

  private final Map<String, Wait> sinkWaits = new HashMap<>();
  private final Set<String> orderedTables = new HashSet<>();

  private Baseline() {}

  /** Reads a report, and throws {@link IllegalArgumentException} if {@code file} is not one. */
  public static Baseline read(Path file) throws IOException {
    String advice = "; create it with 'sealflow analyze FILE --format json'";
    JsonNode root;
    try {
      root = new ObjectMapper().readTree(Files.readAllBytes(file));
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(
          "the baseline " + file + " is not JSON" + advice, exception);
    }
    JsonNode components = root.path("components");
    if (!components.isObject()) {
      throw new IllegalArgumentException(
          "the baseline " + file + " has no 'components' object" + advice);
    }
    Baseline baseline = new Baseline();
    components.forEachEntry(
        (name, entry) -> {
          Coordination coordination =
              Arrays.stream(Coordination.values())
                  .filter(value -> value.toString().equals(entry.path("coordination").asText()))
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new IllegalArgumentException(
                              "the baseline "
                                  + file
                                  + " has no valid 'coordination' for '"
                                  + name
                                  + "'"
                                  + advice));
          baseline.placements.put(
              name,
              new Placement(
                  coordination,
                  entry.path("partition_key").valueStream().map(JsonNode::asText).toList(),
                  entry.path("state_bound").asText().equals("unbounded")));
        });
    root.path("sinks")
        .forEachEntry(
            (name, entry) ->
                baseline.sinkWaits.put(
                    name,
                    new Wait(
                        Wait.parseUntimed(entry.path("longest_wait").asText())
                            .orElse(entry.path("longest_wait_ms").asLong()),
                        null)));
    root.path("sinks")
        .propertyStream()
        .filter(
            sink ->
                sink.getValue().path("coordination").asText().equals(Coordination.ORDER.toString()))
        .forEach(sink -> baseline.orderedTables.add(sink.getKey()));
    return baseline;
  }

  /** Returns a sentence for each costlier placement, new unbounded state and longer wait. */
  public List<String> findRegressions(Report report) {
    return Stream.of(
            findCostlierPlacements(report),
            findNewTableOrders(report),
            findGrowingState(report),
            findLongerWaits(report))
        .flatMap(List::stream)
        .toList();
  }

  private List<String> findNewTableOrders(Report report) {
    return report.getAnalysis().tables().stream()
        .filter(
            table ->
                table.getCoordination() == Coordination.ORDER
                    && !orderedTables.contains(table.sink()))
        .map(table -> "the table of the sink `" + table.sink() + "` now needs an order.")
        .toList();
  }

  private List<String> findGrowingState(Report report) {
    Analysis analysis = report.getAnalysis();
    List<String> regressions = new ArrayList<>();
    for (ComponentAnalysis component : analysis.components().values()) {
      Placement before = placements.get(component.getName());
      StateGrowth growth = new StateGrowth(component, analysis.streams());
      // Without a key, state that is kept need not have been growing.
      boolean wasGrowing =
          before != null
              && before.isStateKept()
              && (!before.partitionKey().isEmpty() || component.gate().isEmpty());
      if (growth.growsForever() && !wasGrowing) {
        regressions.add(
            "`"
                + component.getName()
                + "` now has state that grows forever, because "
                + growth.findRetentionCause().orElseThrow()
                + ".");
      }
    }
    return regressions;
  }

  private List<String> findLongerWaits(Report report) {
    List<String> regressions = new ArrayList<>();
    for (Sink sink : report.getAnalysis().pipeline().sinks()) {
      Wait before = sinkWaits.get(sink.stream());
      Wait wait = report.getWait(sink.stream());
      if (before != null && wait.millis() > before.millis()) {
        regressions.add(
            "the wait of the sink `"
                + sink.stream()
                + "` was "
                + before
                + " and is now "
                + wait
                + ".");
      }
    }
    return regressions;
  }

  /**
   * Returns a sentence for each component that needs more coordination than before: a costlier
   * placement, an order over a coarser key, or an order in a component that is new.
   */
  private List<String> findCostlierPlacements(Report report) {
    List<String> regressions = new ArrayList<>();
    for (ComponentAnalysis component : report.getAnalysis().components().values()) {
      Placement before = placements.get(component.getName());
      boolean ordered = component.coordination() == Coordination.ORDER;
      String previous = null;
      if (before == null) {
        previous = ordered ? "is new" : null;
      } else if (component.coordination().compareTo(before.coordination()) > 0) {
        previous = "was placed " + before.coordination();
      } else if (ordered && !component.gate().containsAll(before.partitionKey())) {
        previous = "was ordered per " + Phrases.formatKey(before.partitionKey());
      }
      if (previous != null) {
        Explanation explanation = report.explainComponent(component);
        regressions.add(
            "`"
                + component.getName()
                + "` "
                + previous
                + " and now needs "
                + explanation.placement()
                + ". "
                + explanation.reason());
      }
    }
    return regressions;
  }
}
