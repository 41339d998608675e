package io.sealflow.testkit.simulation;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The part of a {@link SimulatedPipeline} with one {@link FallibleComponent} of each style. */
final class PoisonPipeline {
  /** Tokens of {@code equal} repeat within a period. No seal covers the period of a query. */
  private static final String INPUTS =
      """
        unique: {type: map, input: events, add: {token: event_id}}
        equal:
          type: map
          input: events
          select: {key: abs(amount) % 2, period: period, token: CAST(period AS int64) + abs(amount) % 8}
        queries:
          type: map
          input: equal
          select: {key: key, token: -token, period: CAST(token - token % 500 AS timestamp)}
      """;

  /** The sink omits the release, which the oracle does not know. */
  private static final String COMPONENT =
      """
        STYLE:
          type: custom
          class: simulation.Fallible
          parameters: {style: STYLE}
          outputs: {out: {value: int64, release: int64}}
      DEFINITION
        STYLE_values: {type: map, input: STYLE.out, select: {value: value}}
      """;

  /** {@code timed} and {@code sorted} share a stage. */
  private static final Map<String, String> DEFINITIONS =
      new TreeMap<>(
          Map.of(
              "stateless",
              """
              inputs: {events: equal}
              paths: [{from: events, to: out, label: CR}]
              """,
              "confluent",
              """
              inputs: {events: equal}
              paths: [{from: events, to: out, label: CW}]
              """,
              "folded",
              """
              inputs: {events: equal}
              paths:
                - {from: events, to: out, label: OW, gate: [key, period], final: true, commutative: true}
              """,
              "queried",
              """
              inputs: {events: equal, queries: queries}
              paths:
                - {from: events, to: out, label: CW, emits: false}
                - {from: queries, to: out, label: OR, gate: [key, period]}
              """,
              "timed",
              """
              inputs: {events: unique}
              order_by: [event_time, token]
              release: prefix
              paths: [{from: events, to: out, label: OW, gate: [key]}]
              """,
              "sorted",
              """
              inputs: {events: unique}
              order_by: [event_time, token]
              release: prefix
              paths: [{from: events, to: out, label: OW, gate: [key]}]
              """,
              "ordered",
              """
              inputs: {events: unique}
              force_order: true
              paths: [{from: events, to: out, label: OW, gate: [key]}]
              """));

  private PoisonPipeline() {}

  static String createComponents() {
    return DEFINITIONS.entrySet().stream()
        .map(
            entry ->
                COMPONENT
                    .replace("STYLE", entry.getKey())
                    .replace("DEFINITION", entry.getValue().indent(4)))
        .collect(Collectors.joining("", INPUTS, ""));
  }

  /** Returns the names of the sinks, each after a comma. */
  static String createSinks() {
    return DEFINITIONS.keySet().stream()
        .map(style -> ", " + style + "_values")
        .collect(Collectors.joining());
  }
}
