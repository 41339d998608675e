package io.sealflow.planner.change;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.plan.StoredExpressions;
import io.sealflow.planner.change.WaitingRecordComparison.Reader;
import io.sealflow.planner.change.WaitingRecordPaths.Step;
import io.sealflow.planner.change.WaitingRecordPaths.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives earlier definitions for the built-ins of the new pipeline from the paths of the running
 * one: it disables added conditions, and moves removed conditions and expressions to a component
 * that has their operands. The search is greedy, and {@link WaitingRecordComparison} verifies it.
 */
final class DefinitionSynthesizer {
  /**
   * Bounds the candidates that are evaluated in each of the two searches for one record version.
   */
  private static final int MAX_CANDIDATE_COUNT = 2000;

  /** Bounds an expression into which those of several maps are inlined. */
  private static final int MAX_NODE_COUNT = 1000;

  private final PlannedVersion after;
  private final WaitingRecordComparison comparison;
  private final Predicate<String> canHaveDefinitions;
  private final long version;
  private final List<Reader> readers;

  /** The values before the search, which an added reader must keep. */
  private final WaitingRecordPaths initialValues;

  private Map<String, List<EarlierDefinition>> definitions;
  private int nodeCount;

  /** Prepares the search for the range of record versions that ends with {@code version}. */
  DefinitionSynthesizer(
      PlannedVersion after,
      WaitingRecordComparison comparison,
      Predicate<String> canHaveDefinitions,
      Map<String, List<EarlierDefinition>> definitions,
      long version) {
    this.after = after;
    this.comparison = comparison;
    this.canHaveDefinitions = canHaveDefinitions;
    this.definitions = new TreeMap<>(definitions);
    this.version = version;
    readers = comparison.getComparedReaders();
    initialValues = comparison.describeValues(this.definitions, version);
  }

  /** Returns the earlier definitions of all components. No reader's distance has grown. */
  Map<String, List<EarlierDefinition>> synthesizeDefinitions() {
    applyImprovements(this::findEdits, PathDifference::getDistance);
    applyImprovements(this::findGuardEdits, PathDifference::countMissingGuards);
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = moveUnguardedResult();
    }
    return definitions;
  }

  /**
   * Moves a result of a map that precedes the operands of its guard, such as a lookup's fields, to
   * a map behind that guard. Returns false if no such move leaves the fields of all readers equal.
   */
  private boolean moveUnguardedResult() {
    Map<String, List<EarlierDefinition>> previous = definitions;
    List<PathDifference> differences = compareReaders(previous);
    for (PathDifference difference : differences) {
      for (PathDifference.UnguardedValue value : difference.unguardedValues()) {
        definitions = applyEdit(removeResults(value));
        applyImprovements(this::findEdits, PathDifference::getDistance);
        applyImprovements(this::findGuardEdits, PathDifference::countMissingGuards);
        if (isImprovement(
                differences, compareReaders(definitions), PathDifference::countMissingGuards)
            && keepsAddedFields(previous)) {
          return true;
        }
        definitions = previous;
      }
    }
    return false;
  }

  /** Returns an edit that replaces each numeric result that computes {@code value} by 0. */
  private Map<String, EarlierDefinition> removeResults(PathDifference.UnguardedValue value) {
    Map<String, EarlierDefinition> edit = new HashMap<>();
    for (Step step : value.path().steps()) {
      List<NamedExpression> results = new ArrayList<>(step.definition().results());
      results.replaceAll(
          result ->
              computesValue(result.expression(), step, value.id())
                  ? new NamedExpression(result.name(), replaceByZero(result.expression()))
                  : result);
      if (canHaveDefinitions.test(step.component().getName())
          && !results.equals(step.definition().results())) {
        edit.put(step.component().getName(), step.definition().withExpressions(null, results));
      }
    }
    return edit;
  }

  private boolean computesValue(Expression expression, Step step, int valueId) {
    return !expression.getOperands().isEmpty()
        && (initialValues.describeExpression(expression, step.fields()).id() == valueId
            || expression.getOperands().stream()
                .anyMatch(operand -> computesValue(operand, step, valueId)));
  }

  private static Expression replaceByZero(Expression expression) {
    return switch (expression.type()) {
      case INT64 -> new Expression.Literal(FieldType.INT64, 0L);
      case FLOAT64 -> new Expression.Literal(FieldType.FLOAT64, 0.0);
      default ->
          expression.type().isDecimal()
              ? new Expression.Literal(expression.type(), 0L)
              : expression;
    };
  }

  /** {@link #compareReaders} omits the fields that the running pipeline lacks at a reader. */
  private boolean keepsAddedFields(Map<String, List<EarlierDefinition>> previous) {
    WaitingRecordPaths expected = comparison.describeValues(previous, version);
    WaitingRecordPaths actual = comparison.describeValues(definitions, version);
    for (Reader reader : readers) {
      String stream = reader.newStream();
      if (stream != null
          && PathDifference.of(
                      expected.findPaths(stream), actual.findPaths(stream), reader.fields())
                  .getDistance()
              > 0) {
        return false;
      }
    }
    return true;
  }

  private void applyImprovements(
      Function<List<PathDifference>, Stream<Map<String, EarlierDefinition>>> findCandidates,
      ToIntFunction<PathDifference> getCost) {
    int candidateCount = 0;
    for (boolean hasImproved = true; hasImproved; ) {
      List<PathDifference> differences = compareReaders(definitions);
      hasImproved = false;
      List<Map<String, EarlierDefinition>> edits =
          findCandidates
              .apply(differences)
              .filter(edit -> edit.keySet().stream().allMatch(canHaveDefinitions))
              .toList();
      for (Map<String, EarlierDefinition> edit : edits) {
        Map<String, List<EarlierDefinition>> candidate = applyEdit(edit);
        if (candidateCount++ < MAX_CANDIDATE_COUNT
            && isImprovement(differences, compareReaders(candidate), getCost)) {
          definitions = candidate;
          hasImproved = true;
          break;
        }
      }
    }
  }

  /** Returns the differences at the compared readers, and then those at the added ones. */
  private List<PathDifference> compareReaders(Map<String, List<EarlierDefinition>> candidate) {
    WaitingRecordPaths values = comparison.describeValues(candidate, version);
    return Stream.concat(
            readers.stream().map(reader -> comparison.comparePaths(reader, values, version)),
            comparison.getAddedReaders().stream()
                .map(
                    reader -> {
                      String stream = Objects.requireNonNull(reader.newStream());
                      return PathDifference.of(
                          initialValues.findPaths(stream),
                          values.findPaths(stream),
                          reader.fields());
                    }))
        .toList();
  }

  private static boolean isImprovement(
      List<PathDifference> previous,
      List<PathDifference> next,
      ToIntFunction<PathDifference> getCost) {
    boolean hasDecreased = false;
    for (int index = 0; index < previous.size(); index++) {
      int costComparison =
          Integer.compare(
              getCost.applyAsInt(next.get(index)), getCost.applyAsInt(previous.get(index)));
      if (costComparison > 0 || next.get(index).getDistance() > previous.get(index).getDistance()) {
        return false;
      }
      hasDecreased |= costComparison < 0;
    }
    return hasDecreased;
  }

  private Stream<Map<String, EarlierDefinition>> findEdits(List<PathDifference> differences) {
    return differences.stream()
        .filter(difference -> !difference.hasUnpairedPaths())
        .flatMap(difference -> difference.pairs().stream())
        .flatMap(this::findEdits);
  }

  /**
   * A condition goes to the earliest step after its guards, because it may itself guard an
   * expression that can fail.
   */
  private Stream<Map<String, EarlierDefinition>> findEdits(PathDifference.Pair pair) {
    List<Step> steps = pair.actual().steps();
    List<Map<String, EarlierDefinition>> edits = new ArrayList<>();
    for (String field : pair.fields()) {
      Value value = WaitingRecordPaths.getValue(pair.expected().fields(), field);
      steps.reversed().forEach(step -> edits.addAll(replaceField(step, pair, field, value)));
    }
    pair.findSurplusConditions().forEach(value -> edits.add(removeCondition(steps, value)));
    for (Value value : pair.findMissingConditions()) {
      for (Step step : steps) {
        addCondition(step, value).ifPresent(edits::add);
        appendToFilter(step, value).ifPresent(edits::add);
      }
    }
    return edits.stream();
  }

  private Stream<Map<String, EarlierDefinition>> findGuardEdits(List<PathDifference> differences) {
    return differences.stream()
        .flatMap(difference -> difference.unguardedValues().stream())
        .flatMap(this::findGuardEdits);
  }

  /** Repeats a guard before {@code value}, or else moves the condition that contains it. */
  private Stream<Map<String, EarlierDefinition>> findGuardEdits(
      PathDifference.UnguardedValue value) {
    List<Step> steps = value.path().steps();
    List<Map<String, EarlierDefinition>> edits = new ArrayList<>();
    for (Value guard : value.missingGuards()) {
      steps.reversed().forEach(step -> addCondition(step, guard).ifPresent(edits::add));
    }
    value.findCondition().ifPresent(condition -> edits.addAll(moveCondition(steps, condition)));
    return edits.stream();
  }

  /**
   * Returns an edit for each position in {@code steps} that has the operands of {@code condition}.
   */
  private List<Map<String, EarlierDefinition>> moveCondition(List<Step> steps, Value condition) {
    Map<String, EarlierDefinition> removal = removeCondition(steps, condition);
    List<Map<String, EarlierDefinition>> edits = new ArrayList<>();
    for (Step step : steps) {
      Step target =
          new Step(
              step.component(),
              removal.getOrDefault(step.component().getName(), step.definition()),
              step.input(),
              step.fields());
      Stream.concat(
              addCondition(target, condition).stream(), appendToFilter(target, condition).stream())
          .forEach(
              addition -> {
                Map<String, EarlierDefinition> edit = new HashMap<>(removal);
                edit.putAll(addition);
                edits.add(edit);
              });
    }
    return edits;
  }

  /** Returns an edit for each result of {@code step} that the reader gets as {@code field}. */
  private List<Map<String, EarlierDefinition>> replaceField(
      Step step, PathDifference.Pair pair, String field, Value value) {
    int actualId = WaitingRecordPaths.getValue(pair.actual().fields(), field).id();
    Expression expression = rewriteValue(value, step);
    if (expression == null || !(step.component() instanceof Component.Mapping mapping)) {
      return List.of();
    }
    if (expression.type() == FieldType.FLOAT64) {
      // Removes -0.0, as the loader does.
      expression = new Expression.Cast(expression, FieldType.FLOAT64);
    }
    List<Map<String, EarlierDefinition>> edits = new ArrayList<>();
    EarlierDefinition definition = step.definition();
    for (int index = 0; index < definition.results().size(); index++) {
      NamedExpression result = definition.results().get(index);
      if (initialValues.describeExpression(result.expression(), step.fields()).id() == actualId
          && DefinitionAdapter.canReplaceResult(
              after, mapping.getName(), mapping.fields().get(index), expression)) {
        List<NamedExpression> results = new ArrayList<>(definition.results());
        results.set(index, new NamedExpression(result.name(), expression));
        edits.add(Map.of(mapping.getName(), definition.withExpressions(null, results)));
      }
    }
    return edits;
  }

  private Map<String, EarlierDefinition> removeCondition(List<Step> steps, Value value) {
    Map<String, EarlierDefinition> edit = new HashMap<>();
    for (Step step : steps) {
      EarlierDefinition definition = step.definition();
      Expression condition = definition.condition();
      Expression inputCondition = definition.inputConditions().get(step.input());
      EarlierDefinition edited =
          setInputCondition(step, removeConjunct(inputCondition, step, value))
              .withExpressions(removeConjunct(condition, step, value), definition.results());
      if (!edited.equals(definition)) {
        edit.put(step.component().getName(), edited);
      }
    }
    return edit;
  }

  private @Nullable Expression removeConjunct(
      @Nullable Expression condition, Step step, Value value) {
    Predicate<Expression> isRemoved =
        conjunct -> initialValues.describeExpression(conjunct, step.fields()).id() == value.id();
    return WaitingRecordPaths.splitConjunction(condition).anyMatch(isRemoved)
        ? joinConjuncts(WaitingRecordPaths.splitConjunction(condition).filter(isRemoved.negate()))
        : condition;
  }

  private Optional<Map<String, EarlierDefinition>> addCondition(Step step, Value value) {
    Expression known = step.definition().inputConditions().get(step.input());
    return appendConjunct(known, step, value)
        .map(condition -> Map.of(step.component().getName(), setInputCondition(step, condition)));
  }

  private Optional<Map<String, EarlierDefinition>> appendToFilter(Step step, Value value) {
    EarlierDefinition definition = step.definition();
    return step.component() instanceof Component.Filter filter
        ? appendConjunct(definition.condition(), step, value)
            .map(
                where ->
                    Map.of(
                        filter.getName(), definition.withExpressions(where, definition.results())))
        : Optional.empty();
  }

  private Optional<Expression> appendConjunct(
      @Nullable Expression condition, Step step, Value value) {
    return Optional.ofNullable(rewriteValue(value, step))
        .map(
            added ->
                joinConjuncts(
                    Stream.concat(
                        WaitingRecordPaths.splitConjunction(condition), Stream.of(added))));
  }

  private static EarlierDefinition setInputCondition(Step step, @Nullable Expression condition) {
    Map<Integer, Expression> conditions = new HashMap<>(step.definition().inputConditions());
    conditions.remove(step.input());
    if (condition != null && !condition.equals(WaitingRecordPaths.TRUE)) {
      conditions.put(step.input(), condition);
    }
    return step.definition().withInputConditions(conditions);
  }

  private static Expression joinConjuncts(Stream<Expression> conjuncts) {
    List<Expression> operands = conjuncts.toList();
    return switch (operands.size()) {
      case 0 -> WaitingRecordPaths.TRUE;
      case 1 -> operands.getFirst();
      default -> new Expression.And(operands);
    };
  }

  /**
   * Returns {@code value} as an expression on the input of {@code step}, or null if it has none.
   */
  private @Nullable Expression rewriteValue(Value value, Step step) {
    nodeCount = 0;
    Expression expression = inlineValue(value, step);
    return nodeCount > MAX_NODE_COUNT
        ? null
        : StoredExpressions.resolveFields(expression, getSchema(step));
  }

  /** Sets {@code nodeCount} above its limit if {@code step} lacks an operand. */
  private Expression inlineValue(Value value, Step step) {
    Expression expression = value.expression();
    if (expression instanceof Expression.Literal) {
      return expression;
    }
    Schema schema = getSchema(step);
    for (int index = 0; index < schema.size(); index++) {
      if (WaitingRecordPaths.getValue(step.fields(), schema.getField(index).name()).id()
          == value.id()) {
        return new Expression.FieldReference(schema.getField(index), index);
      }
    }
    if (expression == null || ++nodeCount > MAX_NODE_COUNT) {
      nodeCount = MAX_NODE_COUNT + 1;
      return WaitingRecordPaths.TRUE;
    }
    Iterator<Value> operands = value.operands().iterator();
    return Expressions.mapOperands(expression, _ -> inlineValue(operands.next(), step));
  }

  private static Schema getSchema(Step step) {
    return step.component().getInputs().get(step.input()).schema();
  }

  /** Returns the definitions with {@code edit} for this range, and adjacent equal ones merged. */
  private Map<String, List<EarlierDefinition>> applyEdit(Map<String, EarlierDefinition> edit) {
    Map<String, List<EarlierDefinition>> result = new TreeMap<>(definitions);
    edit.forEach(
        (name, edited) -> {
          var known =
              EarlierDefinition.appendCurrent(
                  definitions.getOrDefault(name, List.of()), after.getComponent(name));
          List<EarlierDefinition> earlier = new ArrayList<>();
          EarlierDefinition later = known.getCurrent();
          for (long each : comparison.findVersions().reversed()) {
            EarlierDefinition definition = each == version ? edited : known.getValue(each);
            if (!definition.withEndVersion(later.endVersion()).equals(later)) {
              later = definition.withEndVersion(each + 1);
              earlier.addFirst(later);
            }
          }
          result.put(name, earlier);
        });
    result.values().removeIf(List::isEmpty);
    return result;
  }
}
