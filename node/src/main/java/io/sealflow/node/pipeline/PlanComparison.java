package io.sealflow.node.pipeline;

import io.sealflow.model.RuleVersion;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.RetentionChanges;
import io.sealflow.planner.change.ShardChanges;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Finds out whether a replacement would change nothing, or only shard counts.
 *
 * @param requested the bundle that the operator has given
 * @param successor that bundle as it would follow the active version
 * @param planSuccessor returns the same for another bundle
 */
record PlanComparison(
    VersionStatus status, Bundle requested, Bundle successor, UnaryOperator<Bundle> planSuccessor) {
  boolean isEqualTo(Bundle running) {
    // The stored file lacks the retentions that have been set without a barrier.
    Bundle compared =
        RetentionChanges.areEqualApartFromRetention(running, requested)
                && RetentionChanges.declareOtherRetentions(running, requested)
            ? planSuccessor.apply(Bundles.planBundle(running, RuleVersion.CURRENT))
            : successor;
    return !status.hasCorrectedShards()
        && computeFingerprint(running).equals(computeFingerprint(compared));
  }

  /** {@code planned} is the topology of the successor. */
  boolean isEqualApartFromShards(Bundle running, Topology planned) {
    return planned.stages().size() == status.layout().shardCounts().size()
        && isEqualTo(
            ShardChanges.applyShardCounts(running, planned.getShardCounts(), requested.options()));
  }

  List<String> describeShardCounts(Topology planned) {
    List<String> lines =
        new ArrayList<>(List.of("Only shard counts change. No other stage pauses."));
    for (int index = 0; index < planned.stages().size(); index++) {
      Stage stage = planned.stages().get(index);
      int count = status.layout().shardCounts().get(index);
      if (count != stage.shardCount()) {
        lines.add(
            "Stage %s changes from %d to %d shards."
                .formatted(stage.name(), count, stage.shardCount()));
      }
    }
    return lines;
  }

  /** Leaves out the values of the plan that describe only the switch to it. */
  private String computeFingerprint(Bundle bundle) {
    Plan plan =
        StoredPlans.read(bundle)
            .startAfter(status.getVersions().getActive().lastEventTimes())
            .withKeptShardings(List.of());
    return BundleEncoding.createChunks(StoredPlans.attach(bundle, plan)).getFirst().fingerprint();
  }
}
