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
                    (Field field) -> getWindow(field.name()).getGranularityMillis())
                .thenComparing(field -> field.type() != FieldType.TIMESTAMP_MICROS))
        .map(Field::name)
        .orElse(null);
  }

  /** Returns the coarsest window by which a timed term computes the time field {@code field}. */
  public TimeMapping getWindow(String field) {
    return terms.stream()
        .filter(SealTerm::isTimed)
        .map(term -> term.getTimeField(field).window())
        .max(Comparator.comparingLong(TimeMapping::getGranularityMillis))
        .orElseThrow();
  }
}
