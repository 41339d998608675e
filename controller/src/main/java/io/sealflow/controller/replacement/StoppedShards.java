package io.sealflow.controller.replacement;

import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the shards that cannot reach a barrier, because two of their replicas have an alarm. */
final class StoppedShards {
  private StoppedShards() {}

  /** Checks the stages of the active version, except {@code abandonedStages}. */
  static @Nullable String findReplacementRefusal(
      ClusterMetadata metadata, ShardReports shardReports, List<Integer> abandonedStages) {
    return findRefusal(
        shardReports,
        stage ->
            metadata.getVersions().getActive().stages().contains(stage)
                && !abandonedStages.contains(stage));
  }

  /** Returns the refusal for such a shard whose stage matches {@code isSwitchedStage}, or null. */
  static @Nullable String findRefusal(ShardReports shardReports, IntPredicate isSwitchedStage) {
    Set<List<Integer>> shardsWithAlarm = new HashSet<>();
    for (ClusterStatus.Alarm alarm : shardReports.getAlarms()) {
      if (isSwitchedStage.test(alarm.stage())
          && !shardsWithAlarm.add(List.of(alarm.stage(), alarm.shard()))) {
        return "a stopped shard cannot reach the barrier: " + alarm.message();
      }
    }
    return null;
  }
}
