package io.sealflow.planner.plan;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.model.RuleVersion;
import io.sealflow.plan.Task;
import io.sealflow.protocol.topology.SinkKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Chooses the shard count of each stage. An idle shard costs polls, steps and checkpoints. */
final class ShardCounts {
  private final AnalyzedGraph graph;
  private final PlannerOptions options;
  private final RateEstimate rates;
  private final boolean estimatesRates;
  private final Set<String> usedNames = new HashSet<>();

  ShardCounts(Analysis analysis, AnalyzedGraph graph, PlannerOptions options) {
    this.graph = graph;
    this.options = options;
    estimatesRates = options.estimatesRates() && analysis.pipeline().rules() != RuleVersion.V1;
    rates = new RateEstimate(analysis);
  }

  /**
   * Returns the count for {@code tasks}: those of one stage, and those that inherit its order.
   *
   * @param owner the task whose key divides the stage
   */
  int chooseCount(Task owner, List<Task> tasks) {
    List<String> names = tasks.stream().map(Task::getName).toList();
    if (!isDivisible(owner)) {
      if (chooseCount(names, 0) > 1) {
        throw new IllegalArgumentException(
            "the stage of " + names + " has no key, so it cannot have more than one shard");
      }
      return 1;
    }
    double fraction =
        tasks.stream()
            .mapToDouble(task -> rates.getInputFraction(task.component()))
            .max()
            .orElse(0);
    return chooseCount(names, estimatesRates ? fraction : 1);
  }

  private int chooseCount(List<String> names, double rateFraction) {
    usedNames.addAll(names);
    Map<String, Integer> requested = new TreeMap<>(options.stageShardCounts());
    requested.keySet().retainAll(names);
    if (Set.copyOf(requested.values()).size() > 1) {
      throw new IllegalArgumentException(
          "components that share a stage or an order need one shard count, but have " + requested);
    }
    int estimated = Math.max(1, (int) Math.ceil(options.shardCount() * rateFraction));
    return requested.values().stream().findFirst().orElse(estimated);
  }

  /** Returns the count for the stage that copies the rows of {@code source} to sinks. */
  int chooseSourceCount(String source) {
    return chooseCount(List.of(source), estimatesRates ? rates.getFraction(source) : 1);
  }

  /** Returns the count for the table of {@code sink}, and for the stage that orders its records. */
  int chooseTableCount(String sink) {
    return chooseCount(
        List.of(SinkKey.getTableName(sink)), estimatesRates ? rates.getFraction(sink) : 1);
  }

  /** Throws if an option sets the shards of a name for which no count was chosen. */
  void checkAllNamesUsed() {
    for (String name : options.stageShardCounts().keySet()) {
      if (!usedNames.contains(name)) {
        throw new IllegalArgumentException(
            "the shards of '%s' cannot be set, because no stage runs it; the stages run %s"
                .formatted(name, new TreeSet<>(usedNames)));
      }
    }
  }

  private boolean isDivisible(Task owner) {
    ComponentAnalysis analysis = graph.getAnalysis(owner);
    return options.coordination() != PlannerOptions.CoordinationMode.GLOBAL_ORDER
        && (analysis.isStateless()
            ? analysis.coordination() == Coordination.NONE
            : !owner.gate().isEmpty() || owner.component().broadcastsRight());
  }
}
