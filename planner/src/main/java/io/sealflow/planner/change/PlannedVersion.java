package io.sealflow.planner.change;

import io.sealflow.analyzer.Analysis;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.operators.factory.Operators;
import io.sealflow.plan.Plan;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.plan.Task;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.Definitions.Constants;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One of the two compared pipelines. */
record PlannedVersion(Bundle bundle, Analysis analysis, Plan plan, Definitions definitions) {
  /** Reads a planned bundle; see {@link Definitions} for {@code definitionIds}. */
  static PlannedVersion read(Bundle bundle, Map<Object, Integer> definitionIds) {
    Analysis analysis = Bundles.analyze(bundle);
    return new PlannedVersion(
        bundle, analysis, StoredPlans.read(bundle), new Definitions(analysis, definitionIds));
  }

  boolean hasEqualJars(PlannedVersion other) {
    return Arrays.deepEquals(bundle.jars().toArray(), other.bundle.jars().toArray());
  }

  boolean hasEqualTextAndJars(PlannedVersion other) {
    return bundle.pipelineText().equals(other.bundle.pipelineText()) && hasEqualJars(other);
  }

  boolean hasOtherCode(PlannedVersion next, String name) {
    return hasOtherCode(name, next, name);
  }

  boolean hasOtherCode(String name, PlannedVersion next, String nextName) {
    return getComponent(name) instanceof Component.Custom first
        && next.getComponent(nextName) instanceof Component.Custom second
        && !(Objects.equals(first.className(), second.className())
            && (hasEqualJars(next)
                || ComponentJars.retainsCode(bundle.jars(), next.bundle.jars())));
  }

  boolean hasOtherTable(PlannedVersion other, String name) {
    return hasOtherTable(name, other, name);
  }

  boolean hasOtherTable(String name, PlannedVersion other, String otherName) {
    return getComponent(name) instanceof Component.Lookup first
        && other.getComponent(otherName) instanceof Component.Lookup second
        && !Arrays.equals(
            bundle.tables().get(first.table().file()),
            other.bundle.tables().get(second.table().file()));
  }

  /**
   * Returns whether a stateless custom component gets other rows at an input in {@code next}, or
   * reads a field that is computed differently. Any part of its output may depend on those.
   */
  boolean hasOtherCustomInput(PlannedVersion next, String name) {
    if (!hasComponent(name)
        || !next.hasComponent(name)
        || next.hasState(name)
        || !(next.getComponent(name) instanceof Component.Custom custom)) {
      return false;
    }
    return getComponent(name).getInputs().stream()
        .anyMatch(
            input ->
                custom.getInputs().stream()
                    .anyMatch(
                        nextInput ->
                            input.name().equals(nextInput.name())
                                && !hasEqualInput(name, input, next, nextInput)));
  }

  private boolean hasEqualInput(
      String name, Signature.Input input, PlannedVersion next, Signature.Input nextInput) {
    return definitions
            .describeRows(input.stream())
            .equals(next.definitions.describeRows(nextInput.stream()))
        && getReadFields(name, input).stream()
            .filter(next.getReadFields(name, nextInput)::contains)
            .filter(input.schema().getNames()::contains)
            .allMatch(
                field ->
                    definitions
                        .describeField(input.stream(), field, Constants.IGNORED)
                        .equals(
                            next.definitions.describeField(
                                nextInput.stream(), field, Constants.IGNORED)));
  }

  List<String> getReadFields(String name, Signature.Input input) {
    Component component = getComponent(name);
    return plan.catalog().getShippedFields(component, component.getInputs().indexOf(input));
  }

  boolean hasComponent(String name) {
    return analysis.components().containsKey(name);
  }

  boolean isBuiltIn(String name) {
    return hasComponent(name) && Operators.isStateless(getComponent(name));
  }

  /** Returns the stateless built-ins between {@code stream} and the nearest other producers. */
  Set<String> findBuiltIns(@Nullable String stream) {
    Set<String> names = new HashSet<>();
    if (stream != null && isBuiltIn(stream)) {
      names.add(stream);
      names.addAll(findUpstream(stream, this::isBuiltIn));
      names.removeIf(name -> !isBuiltIn(name));
    }
    return names;
  }

  boolean hasState(String name) {
    return hasComponent(name) && !analysis.getComponent(name).isStateless();
  }

  boolean hasSource(String name) {
    return analysis.pipeline().sources().stream().anyMatch(source -> source.name().equals(name));
  }

  Component getComponent(String name) {
    return analysis.getComponent(name).component();
  }

  /** Returns the first task of a component that has state. */
  Task getTask(String name) {
    return plan.stages().stream()
        .flatMap(stage -> stage.tasks().stream())
        .filter(task -> task.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the stage of a component that has state. */
  Stage getStage(String name) {
    return findStage(name).orElseThrow();
  }

  /** Returns the shard count of the component's stage, or 0 if it runs in feeds. */
  int getShardCount(String name) {
    return findStage(name).map(Stage::shardCount).orElse(0);
  }

  private Optional<Stage> findStage(String name) {
    return plan.topology().stages().stream()
        .filter(stage -> stage.components().contains(name))
        .findFirst();
  }

  /**
   * Returns the fields whose hash selects the shard, for each input of a component with state; null
   * if the shard is that of an upstream stage.
   */
  @Nullable Set<List<String>> findShardFields(String name) {
    Set<List<String>> fields = new HashSet<>();
    for (int index = 0; index < plan.stages().size(); index++) {
      StagePlan stage = plan.stages().get(index);
      for (Shuffle shuffle : stage.shuffles()) {
        if (shuffle.getPorts().stream()
            .anyMatch(port -> stage.tasks().get(port.task()).getName().equals(name))) {
          if (plan.topology().stages().get(index).mode().readsOneLog()) {
            return null;
          }
          Shuffle records =
              shuffle instanceof Shuffle.Partials partials ? partials.records() : shuffle;
          fields.add(((Shuffle.Records) records).shardFields());
        }
      }
    }
    return fields;
  }

  /**
   * Returns the sources and components whose rows reach {@code component}, directly or through the
   * components that {@code isTraversed} selects.
   */
  Set<String> findUpstream(String component, Predicate<String> isTraversed) {
    Set<String> names = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(component));
    while (!pending.isEmpty()) {
      for (Signature.Input input : getComponent(pending.remove()).getInputs()) {
        String producer = analysis.getStream(input.stream()).component();
        if (producer == null) {
          names.add(input.stream());
        } else if (names.add(producer) && isTraversed.test(producer)) {
          pending.add(producer);
        }
      }
    }
    return names;
  }
}
