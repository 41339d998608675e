package io.sealflow.planner.plan;

import io.sealflow.plan.OperatorCatalog;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The options in {@link io.sealflow.protocol.topology.Bundle#options}.
 *
 * @param shardCount the shards of each stage whose components have a gate or no state
 * @param combines whether commutative aggregates may combine rows before the shuffle
 * @param recordsOrder whether each ordered component gets a sink of its inputs in processing order.
 *     Off by default, because it doubles the component's output; an oracle needs it.
 */
public record PlannerOptions(
    int shardCount, CoordinationMode coordination, boolean combines, boolean recordsOrder) {
  public static final String SHARDS = "shards";
  public static final String COORDINATION = "coordination";
  public static final String COMBINE = "combine";
  public static final String RECORD_ORDER = "record_order";

  private static final List<String> NAMES = List.of(SHARDS, COORDINATION, COMBINE, RECORD_ORDER);
  private static final int MAX_SHARD_COUNT = 4096;

  /** Which coordination the stages get. Only PLANNED is for production. */
  public enum CoordinationMode {
    /** What the analyzer placed. */
    PLANNED,
    /** For comparison: every stateful component runs behind a sequencer, in a single shard. */
    GLOBAL_ORDER,
    /** For comparison: every record is processed on arrival, so replicas may diverge. */
    NONE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Parses {@code options}, or throws an {@link IllegalArgumentException} that names the fault. */
  public static PlannerOptions parse(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!NAMES.contains(name) && !name.startsWith(OperatorCatalog.READS_PREFIX)) {
        throw new IllegalArgumentException(
            "unknown planner option '" + name + "'; the options are " + NAMES);
      }
    }
    String shards = options.getOrDefault(SHARDS, "1");
    if (!shards.matches("[1-9][0-9]{0,3}") || Integer.parseInt(shards) > MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "option 'shards' must be from 1 to " + MAX_SHARD_COUNT + ", but is '" + shards + "'");
    }
    return new PlannerOptions(
        Integer.parseInt(shards),
        parseChoice(options, COORDINATION, Arrays.asList(CoordinationMode.values())),
        parseChoice(options, COMBINE, List.of(true, false)),
        parseChoice(options, RECORD_ORDER, List.of(false, true)));
  }

  /** Returns the choice that the option names; the first one is the default. */
  private static <T> T parseChoice(Map<String, String> options, String name, List<T> choices) {
    String value = options.getOrDefault(name, choices.getFirst().toString());
    return choices.stream()
        .filter(choice -> choice.toString().equals(value))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "option '"
                        + name
                        + "' must be one of "
                        + choices
                        + ", but is '"
                        + value
                        + "'"));
  }
}
