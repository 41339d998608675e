package io.sealflow.operators.time;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.FieldType;
import io.sealflow.model.Signature;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import java.util.List;

/**
 * The times of an operator that is released by prefix, at the coarsest precision of its inputs.
 *
 * @param columns for each input, the index of the time field
 */
public record EventTimes(FieldType type, List<Integer> columns) {
  public static EventTimes of(OperatorContext context) {
    String field = requireNonNull(context.getOptions().timeField());
    Signature signature = context.getSignature();
    return new EventTimes(
        signature.getComparedType(field),
        signature.getInputSchemas().stream().map(schema -> schema.requireIndex(field)).toList());
  }

  /** Returns the time of each of {@code rows} of {@code input}. */
  public Column readTimes(int input, Rows rows) {
    Column times = rows.getColumn(columns.get(input));
    return type == FieldType.TIMESTAMP
        ? Timestamps.roundToMillis(times, rows.getRowCount(), rows.getArena())
        : times;
  }

  /** Converts a time or a duration to this precision. */
  public long convertMillis(long millis) {
    return Timestamps.fromMillisSaturated(type, millis);
  }

  /**
   * Returns whether {@code time} is at least {@code duration} after {@code start}, without
   * overflow.
   */
  public static boolean hasElapsed(long start, long duration, long time) {
    return time >= start && Long.compareUnsigned(time - start, duration) >= 0;
  }
}
