package io.sealflow.node.pipeline;

import io.sealflow.model.Component;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.planner.change.ComponentChange;
import io.sealflow.protocol.topology.Bundle;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks whether the running plan can use new jars, as a shard must to pass its poison record. */
final class JarCompatibility {
  private JarCompatibility() {}

  /**
   * Returns, by name, why components of {@code active} cannot continue with the jars of {@code
   * report}. Returns null if every shard runs those already.
   */
  static @Nullable Map<String, String> findIncompatibilities(
      Bundle active, ChangeReport report, boolean hasCorrectedShards) {
    List<byte[]> jars = report.bundle().jars();
    if (!hasCorrectedShards && Arrays.deepEquals(active.jars().toArray(), jars.toArray())) {
      return null;
    }
    Plan plan = StoredPlans.read(active);
    OperatorCatalog corrected = plan.catalog().withJars(jars);
    Map<String, String> reasons = new TreeMap<>();
    for (Component component : plan.graph().getPipeline().components()) {
      String reason =
          component instanceof Component.Custom
              ? findReason(component, active, corrected, report)
              : null;
      if (reason != null) {
        reasons.put(component.getName(), reason);
      }
    }
    return reasons;
  }

  private static boolean hasOtherConfiguration(Component.Custom previous, Component next) {
    return next instanceof Component.Custom custom
        && custom.getName().equals(previous.getName())
        && !(Objects.equals(custom.className(), previous.className())
            && custom.hasParameters(previous.parameters()));
  }

  private static @Nullable String findReason(
      Component component, Bundle active, OperatorCatalog corrected, ChangeReport report) {
    try {
      if (!active
          .options()
          .entrySet()
          .containsAll(corrected.describeCustomReads(List.of(component)).entrySet())) {
        return "its class reads other fields; first deploy a jar that reads the same ones";
      }
    } catch (InvalidComponentException failure) {
      return failure.getMessage();
    }
    if (StoredPlans.read(report.bundle()).graph().getPipeline().components().stream()
        .anyMatch(next -> hasOtherConfiguration((Component.Custom) component, next))) {
      return "its definition changes; first deploy a jar that has its class and works with its parameters";
    }
    boolean losesState =
        report.components().stream()
            .filter(change -> change.name().equals(component.getName()))
            .map(ComponentChange::risk)
            .anyMatch(Objects::nonNull);
    return losesState ? "its state changes; first deploy a jar that keeps it" : null;
  }
}
