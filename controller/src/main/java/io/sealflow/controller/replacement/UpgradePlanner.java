package io.sealflow.controller.replacement;

import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Plans the active pipeline by the rules of this release. */
public interface UpgradePlanner {
  /** Leaves every deployment as it is. */
  UpgradePlanner NONE = (_, _, _) -> CompletableFuture.completedFuture(new Outcome.Unneeded());

  /** What the rules of this release mean for a deployment. */
  sealed interface Outcome {
    /** Returns the sources of the sinks whose records they can correct. */
    default List<String> affectedSources() {
      return List.of();
    }

    /** Returns whether the present state can keep -0.0 apart from 0.0. */
    default boolean hasNegativeZeroKeys() {
      return false;
    }

    /** They correct none of its results. */
    record Unneeded() implements Outcome {}

    /** It cannot switch to them without an operator. */
    record Refused(String reason, List<String> affectedSources, boolean hasNegativeZeroKeys)
        implements Outcome {}

    /** It can switch to {@code bundle} with all its state. */
    record Planned(
        Bundle bundle,
        Topology topology,
        Map<String, ComponentStart> components,
        List<String> affectedSources,
        boolean hasNegativeZeroKeys)
        implements Outcome {}
  }

  /**
   * Calls {@code activeBundle} before it returns, if at all. The result may complete on any thread.
   *
   * @param emptySources those that have no event, and get none before the switch
   */
  CompletableFuture<Outcome> planUpgrade(
      VersionStatus status, Set<String> emptySources, Supplier<Bundle> activeBundle);

  /** Returns whether {@link #planUpgrade} may find corrections once {@code bundle} is active. */
  default boolean mayNeedUpgrade(Supplier<Bundle> bundle) {
    return false;
  }
}
