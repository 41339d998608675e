package io.sealflow.planner.change;

import io.sealflow.analyzer.report.Explanation;
import io.sealflow.analyzer.report.Report;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.RecordVersions;
import io.sealflow.plan.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Lists the differences of a component that its state does not depend on. */
final class ChangeDetails {
  private static final Set<String> SEPARATELY_COMPARED_PARTS = Set.of("signature", "table");
  private static final Set<String> DERIVED_SIGNATURE_PARTS =
      Set.of("position", "inputs", "outputs", "paths");

  private final PlannedVersion before;
  private final PlannedVersion after;
  private final Report previousReport;
  private final Report nextReport;
  private final boolean hasOtherJars;

  ChangeDetails(PlannedVersion before, PlannedVersion after) {
    this.before = before;
    this.after = after;
    previousReport = new Report(before.analysis(), Map.of());
    nextReport = new Report(after.analysis(), Map.of());
    hasOtherJars = !before.hasEqualJars(after);
  }

  /** Returns the placement and the wait of a new component. */
  List<String> describePlacement(String name) {
    Explanation explanation = nextReport.explainComponent(after.analysis().getComponent(name));
    return List.of(
        "placement: " + explanation.placement(),
        "wait: " + explanation.longestWait().describeDuration());
  }

  /** Returns how the definition of a component differs. */
  List<String> compareDefinitions(String name) {
    Component previous = before.getComponent(name);
    Component next = after.getComponent(name);
    List<String> details = new ArrayList<>();
    if (!describeDefinition(previous).equals(describeDefinition(next))) {
      details.add("its definition changes");
    }
    if (before.hasOtherTable(after, name)) {
      details.add("its table changes");
    }
    if (next instanceof Component.Custom && hasOtherJars) {
      details.add("the jars change");
    }
    return details;
  }

  /** Returns whether a component with state in both versions treats all rows and times alike. */
  boolean hasEqualLogic(String name) {
    return compareDefinitions(name).isEmpty()
        && describeExecution(before, name).equals(describeExecution(after, name));
  }

  private static Object describeExecution(PlannedVersion version, String name) {
    Task task = version.getTask(name);
    return List.of(
        version.analysis().pipeline().rules(),
        task.inputs().stream()
            .map(
                input ->
                    Definitions.describeSyntax(
                        List.of(
                            input.handling(),
                            input.fields().stream()
                                .filter(field -> !field.equals(RecordVersions.FIELD.name()))
                                .toList(),
                            input.waitTerms())))
            .toList());
  }

  /** Returns how the placement, the wait and the shard count of a component differ. */
  List<String> compareExecution(String name) {
    Explanation previous = previousReport.explainComponent(before.analysis().getComponent(name));
    Explanation next = nextReport.explainComponent(after.analysis().getComponent(name));
    List<String> details = new ArrayList<>();
    addDifference(details, "placement", previous.placement(), next.placement());
    addDifference(
        details,
        "wait",
        previous.longestWait().describeDuration(),
        next.longestWait().describeDuration());
    if (before.getShardCount(name) > 0 && after.getShardCount(name) > 0) {
      addDifference(details, "shards", before.getShardCount(name), after.getShardCount(name));
    }
    return details;
  }

  private static void addDifference(List<String> details, String label, Object from, Object to) {
    if (!from.equals(to)) {
      details.add(label + ": " + from + " -> " + to);
    }
  }

  /** Leaves out the fields that {@code add} copies from the input. */
  private static List<NamedExpression> getComputedFields(Component.Mapping mapping) {
    return mapping.fields().stream()
        .filter(
            field ->
                !(field.expression() instanceof Expression.FieldReference reference
                    && reference.field().name().equals(field.name())))
        .toList();
  }

  /** A built-in's schemas and paths follow from its inputs, and are no part of its definition. */
  static Object describeDefinition(Component component) {
    Signature signature = component.signature();
    return List.of(
        component instanceof Component.Mapping mapping
            ? Definitions.describeSyntax(getComputedFields(mapping))
            : Definitions.describeSyntax((Record) component, SEPARATELY_COMPARED_PARTS),
        Definitions.describeSyntax(signature, DERIVED_SIGNATURE_PARTS),
        signature.inputs().stream().map(input -> List.of(input.name(), input.stream())).toList(),
        component instanceof Component.Custom
            ? List.of(signature.outputs(), signature.paths())
            : List.of(),
        component instanceof Component.Lookup lookup ? lookup.table().schema() : List.of());
  }
}
