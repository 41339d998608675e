package io.sealflow.planner.change;

import io.sealflow.analyzer.TimeMappingOrder;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.aggregate.RelevantRows;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.plan.RemovedFields;
import io.sealflow.plan.Task;
import io.sealflow.plan.Task.Handling;
import io.sealflow.planner.change.Definitions.Constants;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether the state of a component fits the component of that name in a new pipeline. */
final class StateComparison {
  /** The parts of a component that its state does not depend on, or that are compared below. */
  private static final Set<String> REPLACEABLE_PARTS =
      Set.of("signature", "compute", "having", "when", "select", "className", "parameters");

  private final PlannedVersion before;
  private final PlannedVersion after;
  private final String name;
  private final Set<String> conflicts = new LinkedHashSet<>();
  private final Set<String> meaningChanges = new LinkedHashSet<>();
  private boolean hasOtherInput;

  /** Compares the component {@code name}, which has state in {@code before}. */
  StateComparison(PlannedVersion before, PlannedVersion after, String name) {
    this.before = before;
    this.after = after;
    this.name = name;
    Component previous = before.getComponent(name);
    Component next = after.getComponent(name);
    if (previous.getClass() != next.getClass()) {
      conflicts.add(
          "its type changes from " + previous.getTypeName() + " to " + next.getTypeName());
    } else if (!after.hasState(name)) {
      conflicts.add("it no longer has state");
    } else if (!before.getTask(name).gate().equals(after.getTask(name).gate())) {
      conflicts.add(
          "its key changes from %s to %s"
              .formatted(before.getTask(name).gate(), after.getTask(name).gate()));
    } else if (!describeFixedParts(previous).equals(describeFixedParts(next))) {
      conflicts.add("a setting changes on which the contents of its state depend");
    } else if ((previous.signature().ttlMillis() > 0) != (next.signature().ttlMillis() > 0)) {
      conflicts.add(
          "it gains or loses its 'ttl', and its state is stored with the times that expire it");
    } else {
      compareTasks(before.getTask(name), after.getTask(name));
    }
  }

  /** Returns the reasons for which the new component cannot use the state. */
  List<String> getConflicts() {
    return List.copyOf(conflicts);
  }

  /** Returns the reasons for which the state is not what the new component would have computed. */
  List<String> getMeaningChanges() {
    return List.copyOf(meaningChanges);
  }

  /** Returns whether a meaning change may affect any result, rather than only added fields. */
  boolean hasOtherInput() {
    return hasOtherInput;
  }

  private void addInputChange(String reason) {
    meaningChanges.add(reason);
    hasOtherInput = true;
  }

  private static Object describeFixedParts(Component component) {
    return Definitions.describeSyntax((Record) component, REPLACEABLE_PARTS);
  }

  private void compareTasks(Task previous, Task next) {
    List<String> previousInputs = getInputNames(previous);
    List<String> nextInputs = getInputNames(next);
    if (!Set.copyOf(previousInputs).equals(Set.copyOf(nextInputs))) {
      addInputChange("its inputs change from " + previousInputs + " to " + nextInputs);
    }
    for (Task.Input input : previous.inputs()) {
      String inputName = previousInputs.get(input.index());
      int index = nextInputs.indexOf(inputName);
      if (index != input.index() && input.handling() != Handling.IMMEDIATE) {
        conflicts.add("rows wait at its input '" + inputName + "', which is removed or moved");
      } else if (index >= 0) {
        compareHandling(previous, input, next, next.inputs().get(index));
        compareRows(previous, input, next, next.inputs().get(index));
      }
    }
    Set<String> previousSources = getAwaitedSources(previous);
    if (stopsSorting(previous, next)) {
      compareWaits(findPartitionTerms(previous), next.freeTerms());
    } else if (getAwaitedSources(next).containsAll(previousSources)) {
      compareWaits(previous.holdTerms(), next.holdTerms());
    } else {
      conflicts.add(
          "the sources that close its windows change from %s to %s"
              .formatted(previousSources, getAwaitedSources(next)));
    }
    compareWaits(previous.finishTerms(), next.finishTerms());
    if (!previousSources.isEmpty()
        && hasOtherUpstreamRows()
        && !getTerms(next)
            .allMatch(
                term -> getTerms(previous).anyMatch(earlier -> closesNoEarlier(earlier, term)))) {
      conflicts.add("its new input may have rows for windows that it has closed");
    }
    compareModes(next.component());
    compareHeldOutput(previous, next);
    compareAggregates(previous.component(), next.component());
    compareTimedResults(previous.component(), next.component());
    if (previous.component() instanceof Component.Custom && !hasEqualClass()) {
      compareCustomState();
    }
  }

  /**
   * Returns whether the results of {@code next} do not depend on the order that {@code previous}
   * established, so that the restore can apply the waiting rows. Replicas of a threshold have
   * applied different rows in advance, which only the same {@code when} cannot observe. Its proof
   * of monotonicity must also cover the waiting rows.
   */
  private boolean stopsSorting(Task previous, Task next) {
    return previous.inputs().getFirst().handling() == Handling.SORT
        && switch (next.component()) {
          case Component.Aggregate _ -> next.inputs().getFirst().handling() == Handling.FOLD;
          case Component.Threshold threshold ->
              after.getStage(name).mode().hasWrittenOutputs()
                  && !StateHistories.hasMixedInput(before, after, name)
                  && before
                      .plan()
                      .graph()
                      .getRecordVersions()
                      .getDefinitions(previous.component())
                      .values()
                      .stream()
                      .allMatch(each -> StateHistories.hasEqualCondition(each, threshold));
          default -> false;
        };
  }

  /**
   * Returns the terms that close the partitions of a task with one input, without its own delay.
   */
  private List<SealTerm> findPartitionTerms(Task previous) {
    String stream = previous.component().getInputs().getFirst().stream();
    return previous.freeTerms().isEmpty()
        ? List.of()
        : before.analysis().getStream(stream).terms().stream()
            .flatMap(term -> Stream.ofNullable(term.restrictTo(previous.gate())))
            .toList();
  }

  /** Returns whether this component, or one with state upstream, gets other rows. */
  private boolean hasOtherUpstreamRows() {
    return Stream.concat(Stream.of(name), after.findUpstream(name, _ -> true).stream())
        .filter(after::hasState)
        .anyMatch(
            each ->
                !before.hasState(each)
                    || !before
                        .definitions()
                        .countInputRows(before.getComponent(each))
                        .equals(after.definitions().countInputRows(after.getComponent(each))));
  }

  private void compareHandling(Task previous, Task.Input input, Task next, Task.Input nextInput) {
    compareWaits(input.progressTerms(), nextInput.progressTerms());
    if (stopsSorting(previous, next)) {
      return;
    }
    boolean waits = input.handling() != Handling.IMMEDIATE;
    if (waits
        && (input.handling() != nextInput.handling()
            || !Objects.equals(previous.timeField(), next.timeField()))) {
      conflicts.add("its placement changes, and it has rows or output that wait for a seal");
    } else if ((input.handling().isBuffered() || next.component() instanceof Component.Top)
        && !previous.orderBy().equals(next.orderBy())) {
      conflicts.add("its order changes from " + previous.orderBy() + " to " + next.orderBy());
    } else if (waits) {
      compareWaits(addPartitionFields(previous, input), nextInput.waitTerms());
    }
  }

  /**
   * A sorted row need not wait beyond the close of its partition. Release c5113af omitted that from
   * some terms; the first step of the new version releases such rows.
   */
  private static List<SealTerm> addPartitionFields(Task task, Task.Input input) {
    List<SealTerm> terms = new ArrayList<>();
    for (SealTerm term : input.waitTerms()) {
      List<SealTerm.TimeField> fields = new ArrayList<>(term.timeFields());
      if (input.handling() == Handling.SORT && term.isTimed()) {
        task.freeTerms().stream()
            .filter(free -> free.source().equals(term.source()))
            .flatMap(free -> free.timeFields().stream())
            .filter(field -> term.findTimeField(field.name()) == null)
            .forEach(fields::add);
      }
      terms.add(new SealTerm(term.source(), term.keyCopies(), fields));
    }
    return terms;
  }

  /** What still waits at the barrier must not be closed already, or its output would come late. */
  private void compareWaits(List<SealTerm> previousTerms, List<SealTerm> nextTerms) {
    if (!previousTerms.stream()
        .allMatch(
            previous ->
                nextTerms.stream()
                    .anyMatch(next -> closesNoEarlier(removeAddedKey(next, previous), previous)))) {
      conflicts.add(
          "its wait becomes shorter or refers to a shifted time, and it has rows or output that wait for a seal");
    }
  }

  /** Omits a key that earlier rules dropped, because the first step releases what it has closed. */
  private SealTerm removeAddedKey(SealTerm next, SealTerm previous) {
    return next.isTimed()
            && previous.keyCopies().isEmpty()
            && !before.analysis().pipeline().rules().isAtLeast(RuleVersion.V3)
            && after.plan().graph().awaitsKeyedTimeRange(after.getTask(name))
        ? new SealTerm(next.source(), List.of(), next.timeFields())
        : next;
  }

  private static boolean closesNoEarlier(SealTerm next, SealTerm previous) {
    return next.source().equals(previous.source())
        && next.isTimed() == previous.isTimed()
        && (next.keyCopies().isEmpty() || next.getKeyFields().equals(previous.getKeyFields()))
        && next.timeFields().stream().allMatch(field -> closesNoEarlier(field, previous));
  }

  private static boolean closesNoEarlier(SealTerm.TimeField next, SealTerm previousTerm) {
    SealTerm.TimeField previous = previousTerm.findTimeField(next.name());
    return previous != null
        && (Definitions.describeSyntax(next.closing())
                .equals(Definitions.describeSyntax(previous.closing()))
            || TimeMappingOrder.isAtMost(next.closing(), previous.closing()));
  }

  /** Replicas that took rows in different orders may store them in different orders. */
  private void compareModes(Component component) {
    boolean hasOnlyAggregates =
        component instanceof Component.Threshold || component instanceof Component.Distinct;
    if (!hasOnlyAggregates
        && before.getStage(name).mode().hasWrittenOutputs()
        && !after.getStage(name).mode().hasWrittenOutputs()) {
      conflicts.add("its placement changes to one that needs the same order on all replicas");
    }
  }

  private void compareRows(Task previous, Task.Input input, Task next, Task.Input nextInput) {
    Signature.Input oldInput = previous.component().getInputs().get(input.index());
    Signature.Input newInput = next.component().getInputs().get(nextInput.index());
    if (!hasEqualRows(oldInput, newInput)) {
      addInputChange("its input '" + newInput.stream() + "' selects other rows");
    } else if (hasNewFailure(oldInput, newInput)) {
      addInputChange(
          "its input '" + newInput.stream() + "' lacks the rows for which a new expression fails");
    }
    if ((nextInput.handling() == Handling.SORT || next.component() instanceof Component.Top)
        && input.handling() != Handling.IMMEDIATE
        && !findTieFields(next, oldInput.schema(), input, nextInput)
            .equals(findTieFields(next, newInput.schema(), nextInput, input))) {
      addInputChange(
          "the order of the fields that break its ties changes from %s to %s"
              .formatted(
                  findTieFields(next, oldInput.schema(), input, nextInput),
                  findTieFields(next, newInput.schema(), nextInput, input)));
    }
    if (input.handling() != Handling.IMMEDIATE || next.component() instanceof Component.Top) {
      checkAddedTieFields(previous, input, next, nextInput);
    }
    // A fold collects rows before it applies them.
    boolean storesRows =
        input.handling() != Handling.IMMEDIATE
            || next.component() instanceof Component.Join
            || next.component() instanceof Component.Top;
    List<String> keyFields = new ArrayList<>(next.gate());
    keyFields.addAll(SealTerm.getFields(nextInput.waitTerms()));
    keyFields.addAll(SealTerm.getFields(nextInput.progressTerms()));
    List<String> removedFields =
        RemovedFields.findFields(before.plan().graph().getRecordVersions(), previous, input)
            .getCurrent();
    for (String field : nextInput.fields()) {
      if (input.fields().contains(field) && !removedFields.contains(field)) {
        compareField(oldInput, newInput, field, keyFields.contains(field));
      } else if (storesRows) {
        checkAddedField(oldInput, newInput, field);
      }
    }
  }

  /**
   * Returns, in the order of {@code input}, the fields that break ties within a partition of both
   * inputs.
   */
  private static List<String> findTieFields(
      Task task, Schema schema, Task.Input input, Task.Input other) {
    return schema.getNames().stream()
        .filter(input.getShippedFields()::contains)
        .filter(field -> other.getShippedFields().contains(field) && !task.gate().contains(field))
        .filter(field -> task.orderBy().stream().noneMatch(key -> key.field().equals(field)))
        .toList();
  }

  /**
   * Stored rows get a constant for a tie field that they lack. That changes no result if no other
   * field follows it, or if it is the null of an added source field. The switch to {@link
   * RuleVersion#V4} adds all tie fields, and cannot be refused.
   */
  private void checkAddedTieFields(
      Task previous, Task.Input input, Task next, Task.Input nextInput) {
    if (!before.analysis().pipeline().rules().isAtLeast(RuleVersion.V4)) {
      return;
    }
    Schema oldSchema = previous.component().getInputs().get(input.index()).schema();
    Signature.Input newInput = next.component().getInputs().get(nextInput.index());
    String absentField = null;
    for (String field : findTieFields(next, newInput.schema(), nextInput, nextInput)) {
      boolean isStored =
          input.getShippedFields().contains(field)
              && hasEqualType(oldSchema, newInput.schema(), field);
      boolean isNull =
          getField(newInput.schema(), field).optional()
              && isAddedSourceField(newInput.stream(), field);
      if (!isStored && !isNull && nextInput.tieFields().contains(field)) {
        absentField = absentField == null ? field : absentField;
      } else if (absentField != null) {
        addInputChange(
            "its stored rows lack the field '%s', which would break their ties before '%s'"
                .formatted(absentField, field));
        return;
      }
    }
  }

  private boolean hasNewFailure(Signature.Input oldInput, Signature.Input newInput) {
    Map<Object, Integer> known = before.definitions().countFailures(oldInput.stream());
    return after.definitions().countFailures(newInput.stream()).entrySet().stream()
        .anyMatch(entry -> entry.getValue() > known.getOrDefault(entry.getKey(), 0));
  }

  private boolean hasEqualRows(Signature.Input oldInput, Signature.Input newInput) {
    return before
        .definitions()
        .describeRows(oldInput.stream())
        .equals(after.definitions().describeRows(newInput.stream()));
  }

  private void compareField(
      Signature.Input oldInput, Signature.Input newInput, String field, boolean isKey) {
    Constants constants = isKey ? Constants.COMPARED : Constants.IGNORED;
    // Other rows are reported by themselves, and do not make a key unusable.
    UnaryOperator<Definitions> select =
        hasEqualRows(oldInput, newInput) ? UnaryOperator.identity() : Definitions::ignoreBranchRows;
    if (!hasEqualType(oldInput.schema(), newInput.schema(), field)) {
      conflicts.add("the type of its field '" + field + "' changes");
    } else if (!select
        .apply(before.definitions())
        .describeField(oldInput.stream(), field, constants)
        .equals(
            select.apply(after.definitions()).describeField(newInput.stream(), field, constants))) {
      String reason = "its field '" + field + "' is computed differently";
      if (isKey) {
        conflicts.add(reason);
      } else {
        addInputChange(reason);
      }
    }
  }

  /** Stored rows get null, which is the value of an optional field that producers did not send. */
  private void checkAddedField(Signature.Input oldInput, Signature.Input newInput, String field) {
    String reason = "its stored rows lack the field '" + field + "'";

    if (!getField(newInput.schema(), field).optional()) {
      conflicts.add(reason);
    } else if (oldInput.schema().indexOf(field) >= 0
        || !isAddedSourceField(newInput.stream(), field)) {
      meaningChanges.add(reason + ", and would get null");
    }
  }

  private boolean isAddedSourceField(String stream, String field) {
    return after.definitions().findOriginals(stream, field).stream()
        .allMatch(this::isAddedSourceField);
  }

  private boolean isAddedSourceField(Object definition) {
    return definition instanceof Definitions.SentField sent
        && before.hasSource(sent.source())
        && before.analysis().pipeline().getSource(sent.source()).schema().indexOf(sent.name()) < 0;
  }

  private void compareHeldOutput(Task previous, Task next) {
    for (String stream : previous.heldOutputs().keySet()) {
      if (!next.heldOutputs().containsKey(stream) && !stopsSorting(previous, next)) {
        conflicts.add("it holds output for '" + stream + "', which the new component does not");
        continue;
      }
      Schema oldSchema = before.plan().graph().getSchema(stream);
      Schema newSchema = after.plan().graph().getSchema(stream);
      for (Field field : newSchema.fields()) {
        String reason = "its held output lacks the field '" + field.name() + "'";
        boolean isAbsent = oldSchema.indexOf(field.name()) < 0;
        if (isAbsent ? !field.optional() : !hasEqualType(oldSchema, newSchema, field.name())) {
          conflicts.add(reason + " of the type " + field.type());
        } else if (isAbsent && !isAddedSourceField(stream, field.name())) {
          meaningChanges.add(reason + ", and would get null");
        }
      }
    }
  }

  private void compareAggregates(Component previous, Component next) {
    Set<Object> known = new HashSet<>();
    getResults(previous).forEach(result -> known.addAll(describeAggregates(result)));
    for (NamedExpression result : getResults(next)) {
      if (!known.containsAll(describeAggregates(result))) {
        // Replicas of a threshold have applied different rows ahead of the barrier's seals.
        (next instanceof Component.Threshold ? conflicts : meaningChanges)
            .add("'" + result.name() + "' has a new aggregate, which would start empty");
      }
    }
    // The operator omits these rows in every placement, also without a filter in its feed.
    if (previous instanceof Component.Threshold threshold
        && !ConditionImplication.implies(
            defaultToAllRows(RelevantRows.findAggregatedRows((Component.Threshold) next)),
            defaultToAllRows(RelevantRows.findCondition(threshold)))) {
      addInputChange("its state omits rows that could not affect the previous 'when'");
    }
  }

  /** A rolling window stores the arguments of its aggregates, and {@code every} whole results. */
  private void compareTimedResults(Component previous, Component next) {
    if (next.timing().isRolling() && !listAggregates(previous).equals(listAggregates(next))) {
      conflicts.add(
          "its aggregates change, and its windows hold only the values of the earlier ones");
    }
    if (next.timing().isPeriodic() && !describeOutput(previous).equals(describeOutput(next))) {
      conflicts.add(
          "its output fields change, and it has results that wait for the end of their period");
    }
  }

  private static Set<Object> listAggregates(Component component) {
    return getResults(component).stream()
        .flatMap(result -> describeAggregates(result).stream())
        .collect(Collectors.toSet());
  }

  private static Set<Object> describeOutput(Component component) {
    return component.getOutputs().getFirst().schema().fields().stream()
        .map(field -> List.of(field.name(), field.type(), field.optional()))
        .collect(Collectors.toSet());
  }

  private static Expression defaultToAllRows(@Nullable Expression condition) {
    return Objects.requireNonNullElse(condition, new Expression.Literal(FieldType.BOOL, true));
  }

  private static List<Object> describeAggregates(NamedExpression result) {
    return Expressions.getAggregates(result.expression()).stream()
        .map(Definitions::describeSyntax)
        .toList();
  }

  static List<NamedExpression> getResults(Component component) {
    return switch (component) {
      case Component.Aggregate aggregate -> aggregate.compute();
      case Component.Threshold threshold ->
          Stream.concat(
                  Stream.of(new NamedExpression("when", threshold.when())),
                  threshold.select().stream())
              .toList();
      default -> List.of();
    };
  }

  /**
   * An unchanged class is not configured, so that a controller can compare two plans of one bundle.
   */
  private boolean hasEqualClass() {
    return before.hasEqualTextAndJars(after);
  }

  /** A slot keeps its value by its name, or else by its position among those of its type. */
  private void compareCustomState() {
    CustomFactory.DeclaredState previous = describeCustomState(before);
    CustomFactory.DeclaredState next = describeCustomState(after);
    if (!next.slotNames().containsAll(previous.slotNames())) {
      conflicts.add(
          "its slots change from %s to %s; keep every slot, with its name and type"
              .formatted(previous.slotNames(), next.slotNames()));
    }
    if (previous.hasTimers() != next.hasTimers() || previous.hasExpiry() != next.hasExpiry()) {
      conflicts.add("it starts or stops using timers or state expiry");
    }
  }

  private CustomFactory.DeclaredState describeCustomState(PlannedVersion version) {
    return ((CustomFactory) version.plan().catalog().createFactory(version.getComponent(name)))
        .describeState();
  }

  private static Set<String> getAwaitedSources(Task task) {
    return getTerms(task).map(SealTerm::source).collect(Collectors.toCollection(TreeSet::new));
  }

  private static Stream<SealTerm> getTerms(Task task) {
    return Stream.concat(
            Stream.of(task.finishTerms(), task.freeTerms()),
            task.inputs().stream()
                .flatMap(input -> Stream.of(input.waitTerms(), input.progressTerms())))
        .flatMap(List::stream);
  }

  private static List<String> getInputNames(Task task) {
    return task.component().getInputs().stream().map(Signature.Input::name).toList();
  }

  private static boolean hasEqualType(Schema previous, Schema next, String field) {
    return getField(previous, field).type() == getField(next, field).type()
        && getField(previous, field).optional() == getField(next, field).optional();
  }

  private static Field getField(Schema schema, String field) {
    return schema.getField(schema.requireIndex(field));
  }
}
