package io.sealflow.migration;

import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;

/** Gives a bundle of release c5113af the plan that each node of that release derived by itself. */
public final class LegacyBundles {
  private LegacyBundles() {}

  /** Returns {@code bundle} with a plan; unchanged if it has one. */
  public static Bundle addMissingPlan(Bundle bundle) {
    return bundle.plan() == null ? Bundles.planBundle(bundle, RuleVersion.V1) : bundle;
  }
}
