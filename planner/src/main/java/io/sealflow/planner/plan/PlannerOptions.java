package io.sealflow.planner.plan;

import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.StoredPlans;
import io.sealflow.protocol.topology.Stage;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The options in {@link io.sealflow.protocol.topology.Bundle#options}.
 *
 * @param shardCount the shards of each stage that can be divided and may have a high rate
 * @param stageShardCounts by the name of a component, or of a source that has sinks, the shards of
 *     its stage
 * @param estimatesRates whether a stage that the pipeline shows to have a low rate gets fewer
 *     shards
 * @param combines whether commutative aggregates may combine rows before the shuffle
 * @param recordsOrder whether each ordered component gets a sink of its inputs in processing order.
 *     Off by default, because it doubles the component's output; an oracle needs it.
 */
public record PlannerOptions(
    int shardCount,
    Map<String, Integer> stageShardCounts,
    boolean estimatesRates,
    CoordinationMode coordination,
    boolean combines,
    boolean recordsOrder) {
  public static final String SHARDS = "shards";

  /** Precedes a name in the option that sets the shards of one stage. */
  public static final String STAGE_SHARDS_PREFIX = SHARDS + ".";

  public static final String ESTIMATE_RATES = "estimate_rates";
  public static final String COORDINATION = "coordination";
  public static final String COMBINE = "combine";
  public static final String RECORD_ORDER = "record_order";

  private static final List<String> NAMES =
      List.of(SHARDS, ESTIMATE_RATES, COORDINATION, COMBINE, RECORD_ORDER);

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
    Map<String, Integer> stageShardCounts = new TreeMap<>();
    for (String name : options.keySet()) {
      if (name.startsWith(STAGE_SHARDS_PREFIX)) {
        stageShardCounts.put(
            name.substring(STAGE_SHARDS_PREFIX.length()), parseShardCount(options, name));
      } else if (!NAMES.contains(name)
          && !name.equals(StoredPlans.MILLISECOND_NAMES)
          && !name.startsWith(OperatorCatalog.PLAIN_STATE_PREFIX)
          && !name.startsWith(OperatorCatalog.READS_PREFIX)) {
        throw new IllegalArgumentException(
            "unknown planner option '" + name + "'; the options are " + NAMES);
      }
    }
    return new PlannerOptions(
        parseShardCount(options, SHARDS),
        stageShardCounts,
        parseChoice(options, ESTIMATE_RATES, List.of(true, false)),
        parseChoice(options, COORDINATION, Arrays.asList(CoordinationMode.values())),
        parseChoice(options, COMBINE, List.of(true, false)),
        parseChoice(options, RECORD_ORDER, List.of(false, true)));
  }

  private static int parseShardCount(Map<String, String> options, String name) {
    String value = options.getOrDefault(name, "1");
    if (!value.matches("[1-9][0-9]{0,3}") || Integer.parseInt(value) > Stage.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "option '%s' must be from 1 to %d, but is '%s'"
              .formatted(name, Stage.MAX_SHARD_COUNT, value));
    }
    return Integer.parseInt(value);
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
