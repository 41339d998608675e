package io.sealflow.planner.change;

import io.sealflow.planner.change.WaitingRecordPaths.Path;
import io.sealflow.planner.change.WaitingRecordPaths.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * How two multisets of paths differ in their conditions and in some fields.
 *
 * @param pairs the unequal paths, each with the most similar one of the same origin
 * @param unguardedValues those of the otherwise equal paths; they do not count in the distance
 * @param hasUnpairedPaths whether the numbers of paths from some origin differ
 */
record PathDifference(
    List<Pair> pairs, List<UnguardedValue> unguardedValues, boolean hasUnpairedPaths) {
  /**
   * A value that can fail in {@code path} for a row that the expected path drops first.
   *
   * @param missingGuards see {@link WaitingRecordPaths.Evaluation#findMissingGuards}
   */
  record UnguardedValue(Path path, int id, List<Value> missingGuards) {
    /** Returns the condition that contains the value; empty for a field. */
    Optional<Value> findCondition() {
      return Optional.ofNullable(Objects.requireNonNull(path.evaluations().get(id)).conditionId())
          .map(path.conditions()::get);
    }
  }

  /**
   * Two paths of one origin.
   *
   * @param fields the compared fields in which they differ
   * @param addedFailureCount the values that can fail only in {@code actual}, except for those of
   *     added fields
   */
  record Pair(Path expected, Path actual, List<String> fields, int addedFailureCount) {
    static Pair of(Path expected, Path actual, List<String> comparedFields) {
      return new Pair(
          expected,
          actual,
          comparedFields.stream()
              .filter(name -> expected.fields().containsKey(name))
              .filter(
                  name ->
                      WaitingRecordPaths.getValue(expected.fields(), name).id()
                          != WaitingRecordPaths.getValue(actual.fields(), name).id())
              .toList(),
          countAddedFailures(expected, actual));
    }

    private static int countAddedFailures(Path expected, Path actual) {
      Set<Integer> ids = new HashSet<>(actual.failingValues().keySet());
      ids.removeAll(expected.failingValues().keySet());
      ids.removeAll(findAddedFieldIds(expected, actual));
      return ids.size();
    }

    /** Returns the ids of the added or retyped fields, and of all their operands. */
    private static Set<Integer> findAddedFieldIds(Path expected, Path actual) {
      Set<Integer> addedFieldIds = new HashSet<>();
      actual
          .fields()
          .forEach(
              (name, value) -> {
                Value previous = expected.fields().get(name);
                if (previous == null || previous.type() != value.type()) {
                  addIds(value, addedFieldIds);
                }
              });
      return addedFieldIds;
    }

    private static void addIds(Value value, Set<Integer> ids) {
      if (ids.add(value.id())) {
        value.operands().forEach(operand -> addIds(operand, ids));
      }
    }

    List<Value> findMissingConditions() {
      return subtractConditions(expected, actual);
    }

    List<Value> findSurplusConditions() {
      return subtractConditions(actual, expected);
    }

    List<UnguardedValue> findUnguardedValues() {
      List<UnguardedValue> values = new ArrayList<>();
      actual
          .evaluations()
          .forEach(
              (id, evaluation) -> {
                List<Value> guards =
                    evaluation
                        .findMissingGuards(expected.evaluations().getOrDefault(id, evaluation))
                        .stream()
                        .sorted()
                        .map(guard -> Objects.requireNonNull(expected.conditions().get(guard)))
                        .toList();
                if (!guards.isEmpty()) {

                  values.add(new UnguardedValue(actual, id, guards));
                }
              });
      return values;
    }

    int getDistance() {
      return fields.size()
          + addedFailureCount
          + findMissingConditions().size()
          + findSurplusConditions().size();
    }

    /** A condition that precedes its guards counts as both surplus and missing. */
    private List<Value> subtractConditions(Path first, Path second) {
      return first.conditions().values().stream()
          .filter(
              condition ->
                  !second.conditions().containsKey(condition.id()) || precedesGuards(condition))
          .toList();
    }

    /** Returns whether {@code condition} can fail for a row that {@code expected} drops first. */
    private boolean precedesGuards(Value condition) {
      return actual.failingValues().entrySet().stream()
          .filter(entry -> Objects.equals(entry.getValue().conditionId(), condition.id()))
          .anyMatch(
              entry ->
                  !entry
                      .getValue()
                      .hasGuardsOf(
                          expected.failingValues().getOrDefault(entry.getKey(), entry.getValue())));
    }
  }

  /** Pairs equal paths first, so the distance is 0 exactly if the multisets are equal. */
  static PathDifference of(List<Path> expected, List<Path> actual, List<String> fields) {
    List<Path> unpairedExpected = new ArrayList<>(expected);
    List<Path> unpairedActual = new ArrayList<>(actual);
    List<Pair> pairs = new ArrayList<>();
    List<UnguardedValue> unguardedValues = new ArrayList<>();
    for (int maxDistance : new int[] {0, Integer.MAX_VALUE}) {
      unpairedExpected.removeIf(
          path -> {
            Optional<Pair> nearest =
                unpairedActual.stream()
                    .filter(other -> other.origin().equals(path.origin()))
                    .map(other -> Pair.of(path, other, fields))
                    .min(Comparator.comparingInt(Pair::getDistance))
                    .filter(pair -> pair.getDistance() <= maxDistance);
            nearest.ifPresent(pair -> unpairedActual.remove(pair.actual));
            nearest.filter(pair -> pair.getDistance() > 0).ifPresent(pairs::add);
            nearest
                .filter(pair -> pair.getDistance() == 0)
                .ifPresent(pair -> unguardedValues.addAll(pair.findUnguardedValues()));
            return nearest.isPresent();
          });
    }
    return new PathDifference(
        pairs, unguardedValues, !unpairedExpected.isEmpty() || !unpairedActual.isEmpty());
  }

  int getDistance() {
    return hasUnpairedPaths ? Integer.MAX_VALUE : pairs.stream().mapToInt(Pair::getDistance).sum();
  }

  int countMissingGuards() {
    return unguardedValues.stream().mapToInt(value -> value.missingGuards.size()).sum();
  }

  /** Names one difference; the distance must be positive. */
  String describeFirst() {
    if (hasUnpairedPaths) {
      return "its inputs";
    }
    List<String> fields = pairs.getFirst().fields;
    if (!fields.isEmpty()) {
      return "the field '" + fields.getFirst() + "'";
    }
    Pair pair = pairs.getFirst();
    return pair.getDistance() == pair.addedFailureCount
        ? "an expression that can fail"
        : "a filter";
  }
}
