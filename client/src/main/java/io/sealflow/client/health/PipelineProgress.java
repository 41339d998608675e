package io.sealflow.client.health;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.client.AdminClient;
import io.sealflow.client.health.ClusterHealth.SourceProgress;
import io.sealflow.client.health.ClusterHealth.StageProgress;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Computes the rates and lags of a pipeline from the answers of its nodes. */
final class PipelineProgress {
  private PipelineProgress() {}

  static List<SourceProgress> describeSources(
      AdminClient admin, ClusterStatus status, Map<Integer, NodeStatus> answers, Duration timeout) {
    Deployment deployment = status.deployment();
    List<Source> sources = deployment == null ? List.of() : deployment.topology().sources();
    Map<LogId, Double> logRates = new HashMap<>();
    answers
        .values()
        .forEach(
            node -> node.eventRates().forEach((log, rate) -> logRates.merge(log, rate, Math::max)));
    double[] rates = new double[sources.size()];
    logRates.entrySet().stream()
        .filter(entry -> entry.getKey().group().index() < rates.length)
        .forEach(entry -> rates[entry.getKey().group().index()] += entry.getValue());
    List<SourceProgress> progress = new ArrayList<>();
    for (int index = 0; index < rates.length; index++) {
      Source source = sources.get(index);
      SealExplanation seal =
          source.seal() == null ? null : admin.explainSource(source.name(), timeout).join();
      progress.add(new SourceProgress(source.name(), rates[index], seal, findLagMillis(seal)));
    }
    return progress;
  }

  static List<StageProgress> describeStages(
      ClusterStatus status, Map<Integer, NodeStatus> answers) {
    Deployment deployment = status.deployment();
    if (deployment == null) {
      return List.of();
    }
    Map<Integer, StageProgress> stages = new TreeMap<>();
    for (ShardPlacement placement : status.placements()) {
      stages.merge(
          placement.stage(),
          describeShard(
              status, deployment.topology().stages().get(placement.stage()), placement, answers),
          (first, second) ->
              new StageProgress(
                  first.name(),
                  first.components(),
                  Math.max(first.lagSteps(), second.lagSteps()),
                  first.isStopped() || second.isStopped()));
    }
    return List.copyOf(stages.values());
  }

  private static StageProgress describeShard(
      ClusterStatus status,
      Stage stage,
      ShardPlacement placement,
      Map<Integer, NodeStatus> answers) {
    long[] appliedSteps =
        placement.nodes().stream()
            .map(answers::get)
            .filter(Objects::nonNull)
            .flatMap(node -> node.shards().stream())
            .filter(
                shard ->
                    shard.stage() == placement.stage()
                        && shard.shard() == placement.shard()
                        && shard.alarm() == null)
            .mapToLong(ShardStatus::appliedStep)
            .sorted()
            .toArray();
    if (appliedSteps.length < QUORUM) {
      return new StageProgress(stage.name(), stage.components(), 0, true);
    }
    long lastStep =
        stage.stepSources().stream()
            .mapToLong(source -> status.sources().get(source).lastStep())
            .max()
            .orElse(0);
    long lag = lastStep - appliedSteps[appliedSteps.length - QUORUM];
    return new StageProgress(stage.name(), stage.components(), Math.max(0, lag), false);
  }

  private static @Nullable Long findLagMillis(@Nullable SealExplanation seal) {
    return seal == null
            || seal.closedBefore() == SealMap.OPEN
            || seal.closedBefore() == SealMap.CLOSED
        ? null
        : Math.max(
            0, System.currentTimeMillis() - Math.max(seal.closedBefore(), Long.MIN_VALUE / 2));
  }
}
