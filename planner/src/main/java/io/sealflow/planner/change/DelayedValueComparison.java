package io.sealflow.planner.change;

import io.sealflow.model.Signature;
import io.sealflow.model.Sink;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.factory.Operators;
import io.sealflow.planner.change.Definitions.Constants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Verifies the {@link RecordVersions} of a new plan: at each reader that both pipelines have, a
 * waiting record must have got the constants and tables that the running plan would give it.
 */
final class DelayedValueComparison {
  /** A sink, or an input of a component that is no stateless built-in, in both pipelines. */
  private record Reader(
      String component, String oldStream, String newStream, List<String> fields) {}

  private record Pair(DelayedValues previous, DelayedValues next) {
    boolean hasEqualField(Reader reader, String field) {
      return previous
          .describeField(reader.oldStream, field)
          .equals(next.describeField(reader.newStream, field));
    }

    boolean hasEqualConditions(Reader reader) {
      return previous
          .describeConditions(reader.oldStream)
          .equals(next.describeConditions(reader.newStream));
    }
  }

  private final PlannedVersion before;
  private final PlannedVersion after;
  private final RecordVersions running;
  private final RecordVersions planned;
  private final Predicate<String> isExempt;
  private final Map<Object, Integer> ids = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();

  /**
   * {@code isExempt} selects the stateless components whose new definitions apply to all records.
   */
  DelayedValueComparison(
      PlannedVersion before,
      PlannedVersion after,
      RecordVersions planned,
      Predicate<String> isExempt) {
    this.before = before;
    this.after = after;
    this.planned = planned;
    this.isExempt = isExempt;
    running = before.plan().graph().getRecordVersions();
    after.analysis().components().keySet().stream()
        .filter(before::hasComponent)
        .forEach(this::addReaders);
  }

  private void addReaders(String name) {
    var next = after.getComponent(name);
    for (Signature.Output output : next.getOutputs()) {
      if (isSink(before, output.stream()) && isSink(after, output.stream())) {
        addReader(name, output.stream(), output.stream(), output.schema().getNames());
      }
    }
    for (Signature.Input input : next.getInputs()) {
      for (Signature.Input previous : before.getComponent(name).getInputs()) {
        if (!Operators.isStateless(next) && previous.name().equals(input.name())) {
          addReader(name, previous.stream(), input.stream(), after.getReadFields(name, input));
        }
      }
    }
  }

  private void addReader(String name, String oldStream, String newStream, List<String> fields) {
    List<String> oldFields = before.plan().graph().getSchema(oldStream).getNames();
    readers.add(
        new Reader(
            name, oldStream, newStream, fields.stream().filter(oldFields::contains).toList()));
  }

  private static boolean isSink(PlannedVersion version, String stream) {
    return version.analysis().pipeline().sinks().stream()
        .map(Sink::stream)
        .anyMatch(stream::equals);
  }

  /** Returns, by reading component, a value that differs for the records of {@code origin}. */
  Map<String, String> findDifferences(String origin) {
    Map<String, String> differences = new TreeMap<>();
    Pair currentShapes = createPair(origin, Long.MAX_VALUE, _ -> Constants.IGNORED);
    for (long version : findVersions()) {
      Pair shapes = createPair(origin, version, _ -> Constants.IGNORED);
      Pair values =
          createPair(
              origin,
              version,
              name -> isExempt.test(name) ? Constants.IGNORED : Constants.COMPARED);
      for (Reader reader : readers) {
        if (!values.previous.isReached(reader.oldStream)
            || !values.next.isReached(reader.newStream)) {
          continue;
        }
        if (shapes.hasEqualConditions(reader) && !values.hasEqualConditions(reader)) {
          differences.put(reader.component, "a filter");
        }
        reader.fields.stream()
            .filter(field -> !values.hasEqualField(reader, field))
            .filter(
                field ->
                    shapes.hasEqualField(reader, field)
                        || currentShapes.hasEqualField(reader, field)
                        || hasOnlyOtherConstants(reader, field))
            .forEach(field -> differences.put(reader.component, "the field '" + field + "'"));
      }
    }
    return differences;
  }

  /** Also covers an expression that moves across the component in which the records wait. */
  private boolean hasOnlyOtherConstants(Reader reader, String field) {
    Predicate<Constants> isEqual =
        constants ->
            before
                .definitions()
                .describeField(reader.oldStream, field, constants)
                .equals(after.definitions().describeField(reader.newStream, field, constants));
    return isEqual.test(Constants.IGNORED) && !isEqual.test(Constants.COMPARED);
  }

  /** Returns one record version of each range in which the running definitions are equal. */
  private List<Long> findVersions() {
    return Stream.concat(
            running.definitions().values().stream()
                .flatMap(List::stream)
                .map(definition -> definition.endVersion() - 1),
            Stream.of(running.current()))
        .distinct()
        .toList();
  }

  private Pair createPair(String origin, long version, Function<String, Constants> constants) {
    return new Pair(
        new DelayedValues(
            before, origin, each -> running.getDefinitions(each).getValue(version), constants, ids),
        new DelayedValues(
            after, origin, each -> planned.getDefinitions(each).getValue(version), constants, ids));
  }
}
