package io.sealflow.cli;

import io.sealflow.api.Schema;
import io.sealflow.model.SealTerm;
import io.sealflow.model.SealTerm.TimeField;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates the field values of a partition into what one seal term must have closed. */
final class PartitionCondition {
  private final SealTerm term;
  private final Map<String, Object> values;

  /** The time fields that {@code values} names. */
  private final List<TimeField> namedTimes;

  /**
   * Under prefix release {@code term} has only the {@code order_by} field. A window of the
   * partition is then looked up in {@code inputTerms}, the terms of the component's inputs.
   */
  PartitionCondition(SealTerm term, List<SealTerm> inputTerms, Map<String, Object> values) {
    this.term = term;
    this.values = values;
    namedTimes =
        Stream.concat(
                Stream.of(term),
                inputTerms.stream()
                    .filter(other -> term.isTimed() && other.source().equals(term.source())))
            .map(
                each ->
                    each.timeFields().stream()
                        .filter(field -> values.containsKey(field.name()))
                        .toList())
            .filter(fields -> !fields.isEmpty())
            .findFirst()
            .orElse(List.of());
  }

  /** Parses {@code assignments}, which may name only {@code allowedFields}. */
  static Map<String, Object> parseValues(
      Map<String, String> assignments, Set<String> allowedFields, List<Schema> schemas) {
    Map<String, Object> values = new LinkedHashMap<>();
    assignments.forEach(
        (name, text) -> {
          Schema schema =
              schemas.stream()
                  .filter(candidate -> allowedFields.contains(name) && candidate.indexOf(name) >= 0)
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new IllegalArgumentException(
                              "'%s' is not a field of the partition; its fields are %s"
                                  .formatted(name, allowedFields)));
          values.put(
              name,
              ValueText.parseValue(
                  schema.getField(schema.indexOf(name)).type().getBaseType(), text));
        });
    return values;
  }

  static Stream<String> getFields(SealTerm term) {
    return Stream.concat(
        term.keyCopies().stream().flatMap(List::stream),
        term.timeFields().stream().map(TimeField::name));
  }

  /** Returns the source's seal key, or null if the partition waits for all keys. */
  @Nullable SealKey getKey() {
    List<Object> keyValues = new ArrayList<>();
    for (List<String> copies : term.keyCopies()) {
      copies.stream()
          .filter(values::containsKey)
          .findFirst()
          .map(values::get)
          .ifPresent(keyValues::add);
    }
    return keyValues.isEmpty() || keyValues.size() < term.keyCopies().size()
        ? null
        : SealKey.ofValues(keyValues);
  }

  /** Returns whether the term is timed and the values name no time. */
  boolean lacksTime() {
    return term.isTimed() && namedTimes.isEmpty();
  }

  /** Returns the least sealed time that closes the partition. */
  long getRequiredTime() {
    long time = SealMap.CLOSED;
    for (TimeField field : namedTimes) {
      if (values.get(field.name()) instanceof Long value) {
        time = Math.min(time, field.findClosingTime(value));
      }
    }
    return time;
  }

  /**
   * Returns the least sealed time that closes every window of {@code sliding} with a record of the
   * partition.
   */
  long getRequiredTime(SlidingWindow sliding) {
    long time = SealMap.CLOSED;
    for (TimeField field : namedTimes) {
      if (values.get(field.name()) instanceof Long value) {
        TimeField recordTime = sliding.extendToLastWindow(term).getTimeField(sliding.timeField());
        long lastValue =
            field.name().equals(recordTime.name())
                ? value
                : recordTime.window().apply(field.window().findFirstTimeAbove(value) - 1);
        time = Math.min(time, recordTime.findClosingTime(lastValue));
      }
    }
    return time;
  }
}
