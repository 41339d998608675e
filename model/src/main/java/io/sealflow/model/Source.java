package io.sealflow.model;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.Expressions.Lineage;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.protocol.batch.TimestampFormat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stream that producers write.
 *
 * @param sentSchema the fields that producers send
 * @param timestampFormats by field name, for the sent fields that declare a unit or a time zone
 * @param fieldPaths by field name, the {@code path} of the sent fields that declare one
 * @param assignedField the field of {@code sentSchema} that the log's writer sets, or null
 * @param derived computed fields; each is resolved against {@code schema} and reads only earlier
 *     fields
 * @param schema the sent fields, then the derived fields
 * @param uniqueFields the sent fields in which no two events are declared to agree
 * @param seal null if the source is never sealed
 * @param maxSealLead null for the default
 * @param retention how long the archive keeps the events for backtests; null if it is not declared
 */
public record Source(
    String name,
    Position position,
    Schema sentSchema,
    Map<String, TimestampFormat> timestampFormats,
    Map<String, String> fieldPaths,
    @Nullable String assignedField,
    List<NamedExpression> derived,
    Schema schema,
    List<String> uniqueFields,
    @Nullable Seal seal,
    Producers producers,
    @Nullable Duration maxSealLead,
    @Nullable Duration retention) {

  /**
   * Follows copies, windows and shifts among {@code derived} from {@code field} to the underlying
   * field.
   */
  public static Lineage traceField(String field, List<NamedExpression> derived) {
    Lineage origin = Lineage.createCopy(field);
    for (NamedExpression named : derived.reversed()) {
      Lineage step =
          named.name().equals(origin.field()) ? Expressions.findLineage(named.expression()) : null;
      if (step != null) {
        origin = step.append(origin);
      }
    }
    return origin;
  }

  /**
   * Returns whether {@code field} is the timestamp of the seal, a copy of it or a UTC window of it.
   */
  public boolean isSealedTime(String field) {
    Lineage origin = traceField(field, derived);
    return seal != null
        && seal.time() != null
        && !origin.hasOffset()
        && seal.time().timestampField().equals(origin.field());
  }

  /**
   * Returns the schema that ingest enforces. The timestamp of the seal gets the minimum below which
   * one of its derived windows overflows, because an acknowledged event must lie in a window that
   * seals close.
   */
  public Schema getIngestSchema() {
    return new Schema(sentSchema.fields().stream().map(this::addWindowBound).toList());
  }

  private Field addWindowBound(Field field) {
    long minTime = Long.MIN_VALUE;
    for (NamedExpression named : derived) {
      Lineage origin = traceField(named.name(), derived);
      if (origin.field().equals(field.name()) && isSealedTime(named.name())) {
        minTime = Math.max(minTime, origin.mapping().getMinInput());
      }
    }
    return minTime == Long.MIN_VALUE
        ? field
        : new Field(field.name(), field.type(), field.optional(), minTime, null);
  }

  /**
   * What producers promise.
   *
   * @param keyFields the fields of {@code seal} other than the time field, in the order of the file
   * @param time null for an untimed seal
   */
  public record Seal(List<String> keyFields, @Nullable SealTime time) {}

  /**
   * The time dimension of a seal.
   *
   * @param field the time field that {@code seal} names
   * @param timestampField the underlying timestamp: {@code field} itself unless that is a window
   * @param mapping computes {@code field} from {@code timestampField}
   */
  public record SealTime(String field, String timestampField, TimeMapping mapping) {
    /**
     * Returns the multiple to which marks are rounded down: the window size of {@code field}, or a
     * divisor of its boundaries if they have an offset from UTC. It is 1 for a plain timestamp.
     */
    public long getGranularityMillis() {
      return mapping.steps().stream().allMatch(TimeMapping.Rounding.class::isInstance)
          ? mapping.getGranularityMillis()
          : mapping.getPeriodMillis();
    }
  }
}
