package io.sealflow.analyzer;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.SealTerm;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The derived properties of a stream.
 *
 * @param component the component that emits the stream, or null for a source
 * @param terms the seal terms; empty if the stream is not sealed
 * @param unsealedCause why the stream is not sealed, or null if it is
 * @param label the anomaly if seals are honoured and nothing is ordered
 * @param enforcedLabel the anomaly that remains under the plan
 */
public record StreamAnalysis(
    String name,
    Schema schema,
    @Nullable String component,
    List<SealTerm> terms,
    @Nullable String unsealedCause,
    boolean onCycle,
    StreamLabel label,
    StreamLabel enforcedLabel) {

  public boolean isSealed() {
    return !terms.isEmpty();
  }

  /**
   * Returns the finest required field that every timed term closes, or null. A null time is always
   * closed, so no seal tells when its record has arrived.
   */
  public @Nullable String findFinestTimeField() {
    List<String> names =
        SealTerms.getCommonTimeFields(terms.stream().filter(SealTerm::isTimed).toList());
    return schema.fields().stream()
        .filter(field -> !field.optional() && names.contains(field.name()))
        .min(
            Comparator.comparingLong(
                    (Field field) -> getWindows(field.name()).getLast().getGranularityMillis())
                .thenComparing(field -> field.type() != FieldType.TIMESTAMP_MICROS))
        .map(Field::name)
        .orElse(null);
  }

  /**
   * Returns a window of the event time whose starts include every value of the time field {@code
   * field}. The branches of a union can compute it differently.
   */
  public TimeMapping findCommonWindow(String field) {
    List<TimeMapping> windows = getWindows(field);
    TimeMapping finest = windows.getFirst();
    return windows.stream()
            .allMatch(
                window ->
                    window.retainShifts().equals(finest.retainShifts())
                        && TimeMappingOrder.determinesWindow(finest, window))
        ? finest
        : TimeMapping.IDENTITY;
  }

  /** Returns how the timed terms compute {@code field}, the finest first. */
  private List<TimeMapping> getWindows(String field) {
    return terms.stream()
        .filter(SealTerm::isTimed)
        .map(term -> term.getTimeField(field).window())
        .sorted(Comparator.comparingLong(TimeMapping::getGranularityMillis))
        .toList();
  }
}
