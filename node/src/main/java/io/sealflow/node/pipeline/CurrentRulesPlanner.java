package io.sealflow.node.pipeline;

import io.sealflow.client.ReplacementClient;
import io.sealflow.controller.replacement.UpgradePlanner;
import io.sealflow.migration.ReleasedBundles;
import io.sealflow.model.RuleVersion;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.RuleCorrections;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.topology.Bundle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Plans an upgrade on {@code executor}. It runs no custom code, because the jars stay the same. */
public record CurrentRulesPlanner(Executor executor) implements UpgradePlanner {
  @Override
  public CompletableFuture<Outcome> planUpgrade(
      VersionStatus status, Supplier<Bundle> activeBundle) {
    Bundle active = activeBundle.get();
    // Every new leader comes here, and loading a JSON parser would delay its first step.
    String plan = active.plan();
    return plan != null && plan.contains("\"rules\":\"" + RuleVersion.CURRENT + "\"")
        ? CompletableFuture.completedFuture(new Outcome.Unneeded())
        : CompletableFuture.supplyAsync(
            () -> compareRules(status, ReleasedBundles.addMissingPlan(active)), executor);
  }

  private static Outcome compareRules(VersionStatus status, Bundle active) {
    Bundle planned = Bundles.planBundle(active, RuleVersion.CURRENT);
    boolean hasNegativeZeroKeys = RuleCorrections.hasNegativeZeroKeys(StoredPlans.read(active));
    if (!hasNegativeZeroKeys && !RuleCorrections.affectsResults(active, planned)) {
      return new Outcome.Unneeded();
    }
    CheckedChange checked =
        CheckedChange.check(status, active, planned, CheckedChange.Overrides.NONE);
    ReplacementClient.Change change = checked.change();
    return checked.refusals().isEmpty()
        ? new Outcome.Planned(
            change.bundle(), change.topology(), change.components(), hasNegativeZeroKeys)
        : new Outcome.Refused(String.join("; ", checked.refusals()));
  }
}
