package io.sealflow.controller.replacement;

import io.sealflow.controller.leader.HeapLimits;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.ReshardingMessages.ReshardingProgress;
import io.sealflow.protocol.control.ReshardingMessages.ShardLayout;
import io.sealflow.protocol.control.ReshardingMessages.StartResharding;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardOptions;
import io.sealflow.protocol.metadata.StageHandover;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Starts the {@link Resharding}s of a request, and describes the shards of the active version. */
final class ReshardingService {
  private final ClusterMetadata metadata;
  private final RandomGenerator random;

  ReshardingService(ClusterMetadata metadata, RandomGenerator random) {
    this.metadata = metadata;
    this.random = random;
  }

  /** Forgets the reshardings of a version that ends. Its shards have checkpoints of their own. */
  static void deleteRecords(ClusterMetadata metadata, Transaction transaction) {
    Resharding.getAll(metadata).forEach(resharding -> transaction.delete(resharding.getKey()));
    metadata
        .getRecords(RecordKey.Kind.STAGE_HANDOVER, StageHandover.class)
        .forEach(handover -> transaction.delete(handover.getKey()));
    transaction.delete(ShardOptions.KEY);
  }

  boolean hasStarted(Resharding.Request request) {
    return Resharding.getAll(metadata).stream()
        .anyMatch(resharding -> resharding.request().id() == request.id());
  }

  void requireNoResharding(Transaction transaction) {
    if (!Resharding.getRunning(metadata).isEmpty()) {
      throw new ControlException(Code.CONFLICT, "a change of shard counts is still running");
    }
    metadata.getVersions().getActive().stages().stream()
        .forEach(stage -> transaction.require(Resharding.getKey(stage)));
  }

  /** The caller has ensured that no replacement or resharding is running. */
  void startResharding(StartResharding request, Transaction transaction) {
    PipelineVersions versions = metadata.getVersions();
    IdRange stages = versions.getActive().stages();
    List<Integer> counts = request.shardCounts();
    if (counts.size() != stages.size()
        || counts.stream().anyMatch(count -> count < 1 || count > Stage.MAX_SHARD_COUNT)) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "shardCounts must have %d values from 1 to %d"
              .formatted(stages.size(), Stage.MAX_SHARD_COUNT));
    }
    HeapLimits.validateResharding(metadata, counts);
    Set<RecordKey> outdatedKeys = new TreeSet<>();
    Resharding.getAll(metadata).forEach(earlier -> outdatedKeys.add(earlier.getKey()));
    boolean hasChange = false;
    for (int stage = stages.start(); stage < stages.end(); stage++) {
      int count = counts.get(stage - stages.start());
      if (versions.topology().stages().get(stage).mode().readsOneLog()) {
        continue;
      }
      List<Integer> related = findRelatedStages(versions, stage);
      if (related.stream().anyMatch(other -> counts.get(other - stages.start()) != count)) {
        throw new ControlException(
            Code.INVALID_REQUEST, "stages that share an order need one shard count");
      }
      if (count != versions.getShards(stage).getLatestShards().size()) {
        hasChange = true;
        outdatedKeys.remove(Resharding.getKey(stage));
        transaction.put(
            new Resharding(
                request.request(),
                related,
                count,
                Resharding.Phase.FLUSHING,
                random.nextLong(),
                List.of(),
                List.of(),
                List.of(),
                ""));
      }
    }
    outdatedKeys.forEach(transaction::delete);
    if (!hasChange) {
      transaction.put(new ShardOptions(request.request().options()));
    }
  }

  /** Returns {@code first}, and then the stages that inherit its order, each after its input. */
  private static List<Integer> findRelatedStages(PipelineVersions versions, int first) {
    Topology topology = versions.topology();
    List<Integer> related = new ArrayList<>(List.of(first));
    for (int index = 0; index < related.size(); index++) {
      List<Integer> outputs = topology.stages().get(related.get(index)).outputs();
      for (int id : versions.getActive().feeds().toList()) {
        Feed feed = topology.feeds().get(id);
        if (topology.stages().get(feed.stage()).mode().readsOneLog()
            && outputs.contains(feed.origin().index())) {
          related.add(feed.stage());
        }
      }
    }
    return related;
  }

  ShardLayout describeLayout() {
    PipelineVersions versions = metadata.getVersions();
    ShardOptions stored = metadata.getRecord(ShardOptions.KEY, ShardOptions.class);
    return new ShardLayout(
        versions.getActive().stages().stream()
            .mapToObj(stage -> versions.getShards(stage).getLatestShards().size())
            .toList(),
        stored == null ? null : stored.options(),
        Resharding.getAll(metadata).stream()
            .map(
                each ->
                    new ReshardingProgress(
                        each.request().id(),
                        versions.topology().stages().get(each.stages().getFirst()).name(),
                        each.phase(),
                        each.cancelReason()))
            .toList());
  }
}
