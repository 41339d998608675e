package io.sealflow.planner.change;

import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.topology.Bundle;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gives a planned bundle other shard counts, as a resharding does with a running one. */
public final class ShardChanges {
  private ShardChanges() {}

  /**
   * Returns {@code planned} with {@code shardCounts}, which is by stage, and with those of {@code
   * options} that set shard counts.
   */
  public static Bundle applyShardCounts(
      Bundle planned, List<Integer> shardCounts, Map<String, String> options) {
    Map<String, String> merged = new TreeMap<>(planned.options());
    merged.keySet().removeIf(ShardChanges::isShardOption);
    merged.putAll(selectShardOptions(options));
    return StoredPlans.attach(
        new Bundle(planned.pipelineText(), planned.tables(), planned.jars(), merged),
        StoredPlans.read(planned).withShardCounts(shardCounts));
  }

  /** Returns those of {@code options} that set shard counts. */
  public static Map<String, String> selectShardOptions(Map<String, String> options) {
    Map<String, String> selected = new TreeMap<>(options);
    selected.keySet().removeIf(name -> !isShardOption(name));
    return selected;
  }

  private static boolean isShardOption(String name) {
    return name.equals(PlannerOptions.SHARDS)
        || name.equals(PlannerOptions.ESTIMATE_RATES)
        || name.startsWith(PlannerOptions.STAGE_SHARDS_PREFIX);
  }
}
