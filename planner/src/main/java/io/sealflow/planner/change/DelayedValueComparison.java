package io.sealflow.planner.change;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.model.Sink;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.factory.Operators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Verifies the {@link RecordVersions} of a new plan: at each reader that both pipelines have, a
 * waiting record must have got the values and conditions that the running plan would give it.
 */
final class DelayedValueComparison {
  /** A sink, or an input of a component that is no stateless built-in, in both pipelines. */
  record Reader(String component, String oldStream, String newStream, List<String> fields) {}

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
  private final Map<Object, Integer> ids = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();

  DelayedValueComparison(PlannedVersion before, PlannedVersion after, RecordVersions planned) {
    this.before = before;
    this.after = after;
    this.planned = planned;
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
    Schema previous = before.plan().graph().getSchema(oldStream);
    Schema next = after.plan().graph().getSchema(newStream);
    List<String> keptFields =
        fields.stream()
            .filter(previous.getNames()::contains)
            .filter(field -> getFieldType(previous, field) == getFieldType(next, field))
            .toList();
    readers.add(new Reader(name, oldStream, newStream, keptFields));
  }

  private static FieldType getFieldType(Schema schema, String field) {
    return schema.fields().get(schema.requireIndex(field)).type();
  }

  private static boolean isSink(PlannedVersion version, String stream) {
    return version.analysis().pipeline().sinks().stream()
        .map(Sink::stream)
        .anyMatch(stream::equals);
  }

  /** Returns, by reader, a value that is not proven equal for the records of {@code origin}. */
  Map<Reader, String> findDifferences(String origin) {
    Map<Reader, String> differences = new LinkedHashMap<>();
    for (long version : findVersions()) {
      Pair values = createPair(origin, version);
      for (Reader reader : readers) {
        if (!values.previous.isReached(reader.oldStream)
            || !values.next.isReached(reader.newStream)) {
          continue;
        }
        if (!values.hasEqualConditions(reader)) {
          differences.put(reader, "a filter");
        }
        reader.fields.stream()
            .filter(field -> !values.hasEqualField(reader, field))
            .forEach(field -> differences.put(reader, "the field '" + field + "'"));
      }
    }
    return differences;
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

  private Pair createPair(String origin, long version) {
    return new Pair(
        new DelayedValues(
            before, origin, each -> running.getDefinitions(each).getValue(version), ids),
        new DelayedValues(
            after, origin, each -> planned.getDefinitions(each).getValue(version), ids));
  }
}
