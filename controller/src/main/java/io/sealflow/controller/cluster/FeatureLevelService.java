package io.sealflow.controller.cluster;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.UpgradeRequests.RaiseFeatureLevel;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Raises the cluster's feature level, which ends a rolling upgrade and cannot be undone. */
public final class FeatureLevelService {
  private final LeaderContext context;
  private final ClusterMetadata metadata;

  public FeatureLevelService(LeaderContext context) {
    this.context = context;
    metadata = context.getMetadata();
    context.setCallHandler(
        RaiseFeatureLevel.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> raiseLevel(request.level(), transaction)));
    context.getProblems().addFinder(Problem.Kind.OUTDATED_RULES, this::describeEarlierHolds);
  }

  /** The switch of rules that ends a hold of an earlier release needs the highest level. */
  private Stream<String> describeEarlierHolds() {
    return isAtHighestLevel() || HeldSources.getHolds(metadata).isEmpty()
        ? Stream.empty()
        : Stream.of(
            "New events of some sources are saved, but not processed, because the pipeline runs by the rules of an earlier release. Upgrade all nodes, and run 'sealflow cluster upgrade --finish'.");
  }

  /** Runs {@code task} once no node can go back to a release with fewer features than this one. */
  public void runAtHighestLevel(Runnable task) {
    if (isAtHighestLevel()) {
      task.run();
      return;
    }
    context.addMetadataListener(
        change -> {
          if (!change.getUpdated(ClusterIdentity.class).isEmpty() && isAtHighestLevel()) {
            context.getLoop().execute(task);
          }
        });
  }

  private boolean isAtHighestLevel() {
    return ClusterIdentity.getFeatureLevel(metadata) == SoftwareRelease.CURRENT.maxLevel();
  }

  private Done raiseLevel(int level, Transaction transaction) {
    if (level <= ClusterIdentity.getFeatureLevel(metadata)) {
      return new Done();
    }
    List<String> obstacles = new ArrayList<>();
    for (NodeRecord node : metadata.getNodes()) {
      transaction.require(node.getKey());
      if (node.isDeparted()) {
        continue;
      }
      if (!node.supports(level)) {
        obstacles.add("%s runs %s".formatted(node.spec().name(), node.describeRelease()));
      } else if (!node.live()) {
        // It may be stopped for a downgrade.
        obstacles.add(node.spec().name() + " is down");
      }
    }
    if (!SoftwareRelease.CURRENT.supports(level) && obstacles.isEmpty()) {
      obstacles.add("the leader runs " + SoftwareRelease.CURRENT);
    }
    if (!obstacles.isEmpty()) {
      throw new ControlException(
          ControlException.Code.CONFLICT,
          "the feature level cannot rise to %d, because %s. Upgrade, start or drain each of them"
              .formatted(level, String.join(", ", obstacles)));
    }
    transaction.put(new ClusterIdentity(metadata.getClusterId(), level));
    return new Done();
  }
}
