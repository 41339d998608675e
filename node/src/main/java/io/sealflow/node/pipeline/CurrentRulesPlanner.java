package io.sealflow.node.pipeline;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.ReplacementClient;
import io.sealflow.controller.replacement.UpgradePlanner;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Sink;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.RuleCorrections;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.topology.Bundle;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Plans an upgrade on {@code executor}. The jars stay the same, so no custom callback runs. */
public record CurrentRulesPlanner(Executor executor) implements UpgradePlanner {
  @Override
  public CompletableFuture<Outcome> planUpgrade(
      VersionStatus status, Set<String> emptySources, Supplier<Bundle> activeBundle) {
    Bundle active = activeBundle.get();
    return !mayNeedUpgrade(() -> active)
        ? CompletableFuture.completedFuture(new Outcome.Unneeded())
        : CompletableFuture.supplyAsync(
            () ->
                compareRules(status, emptySources, CheckedChange.getRunningBundle(status, active)),
            executor);
  }

  @Override
  public boolean mayNeedUpgrade(Supplier<Bundle> bundle) {
    // Every new leader comes here, and loading a JSON parser would delay its first step.
    String plan = bundle.get().plan();
    return plan == null || !plan.contains("\"rules\":\"" + RuleVersion.CURRENT + "\"");
  }

  private static Outcome compareRules(
      VersionStatus status, Set<String> emptySources, Bundle active) {
    Plan activePlan = StoredPlans.read(active);
    boolean isReplacement = status.getVersions().getActive().number() > 1;
    boolean hasNegativeZeroKeys = RuleCorrections.hasNegativeZeroKeys(activePlan);
    Bundle planned;
    try {
      planned = Bundles.planBundle(active, RuleVersion.CURRENT);
    } catch (InvalidPipelineException invalid) {
      Set<String> names =
          RuleCorrections.findCorrectedNames(
              active, Bundles.planDespiteDiagnostics(active), isReplacement);
      invalid.getDiagnostics().forEach(error -> names.add(requireNonNull(error.component())));
      return new Outcome.Refused(
          String.valueOf(invalid.getMessage()),
          findSources(activePlan, names),
          hasNegativeZeroKeys);
    }
    Set<String> names =
        RuleCorrections.findCorrectedNames(active, StoredPlans.read(planned), isReplacement);
    names.addAll(new SinkHistory(status, active).findTablesWithOtherTimes());
    if (names.isEmpty()) {
      return new Outcome.Unneeded();
    }
    Bundles.requireCompatibleLibraries(
        StoredPlans.read(planned).graph().getPipeline(),
        ComponentJars.createClassLoader(planned.jars()));
    CheckedChange checked =
        CheckedChange.check(status, active, planned, CheckedChange.Overrides.NONE, emptySources);
    ReplacementClient.Change change = checked.change();
    List<String> sources = findSources(activePlan, names);
    return checked.refusals().isEmpty()
        ? new Outcome.Planned(
            change.bundle(), change.topology(), change.components(), sources, hasNegativeZeroKeys)
        : new Outcome.Refused(String.join("; ", checked.refusals()), sources, hasNegativeZeroKeys);
  }

  /** Returns the sources of the sinks that depend on one of {@code names}. */
  private static List<String> findSources(Plan plan, Set<String> names) {
    Set<String> streams = new HashSet<>();
    for (String sink : findSinks(plan, names)) {
      streams.add(sink);
      for (String name : plan.graph().findUpstreamComponents(sink)) {
        plan.graph()
            .getPipeline()
            .getComponent(name)
            .getInputs()
            .forEach(input -> streams.add(input.stream()));
      }
    }
    return plan.topology().sources().stream()
        .map(source -> source.name())
        .filter(streams::contains)
        .toList();
  }

  /** Returns the sinks that depend on one of the sources or components {@code names}. */
  private static List<String> findSinks(Plan plan, Set<String> names) {
    Pipeline pipeline = plan.graph().getPipeline();
    Predicate<String> isAffected =
        component ->
            names.contains(component)
                || pipeline.getComponent(component).getInputs().stream()
                    .anyMatch(input -> names.contains(input.stream()));
    return pipeline.sinks().stream()
        .map(Sink::stream)
        .filter(
            stream ->
                names.contains(stream)
                    || plan.graph().findUpstreamComponents(stream).stream().anyMatch(isAffected))
        .toList();
  }
}
