package io.sealflow.testkit.cli;

import io.sealflow.planner.plan.PlannerOptions;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options, as a picocli mixin, that a benchmark passes to the planner. */
final class BenchPlanOptions {
  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards of each stage. Default: a third of the workers.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--coordination",
      paramLabel = "MODE",
      description =
          "planned (default); or for comparison, global_order (one sequenced shard) or none (wrong results).")
  private PlannerOptions.CoordinationMode coordination = PlannerOptions.CoordinationMode.PLANNED;

  @Option(
      names = "--planner-option",
      paramLabel = "NAME=VALUE",
      description = "A further planner option.")
  private Map<String, String> furtherOptions = new TreeMap<>();

  Map<String, String> getPlannerOptions(int workerCount) {
    Map<String, String> options = new TreeMap<>(furtherOptions);
    options.put(
        PlannerOptions.SHARDS,
        Integer.toString(shardCount != null ? shardCount : Math.max(1, workerCount / 3)));
    options.put(PlannerOptions.COORDINATION, coordination.toString());
    PlannerOptions.parse(options);
    return options;
  }
}
