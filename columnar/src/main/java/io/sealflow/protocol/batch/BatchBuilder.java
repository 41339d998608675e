package io.sealflow.protocol.batch;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends rows to a growing batch. */
public final class BatchBuilder {
  private final ColumnBuilder[] columns;
  private int rowCount;

  public BatchBuilder(Schema schema) {
    this(schema.fields().stream().map(Field::type).toList());
  }

  public BatchBuilder(List<FieldType> types) {
    columns = types.stream().map(ColumnBuilder::new).toArray(ColumnBuilder[]::new);
  }

  /** Returns the rows of at least one batch, in order; all have the same column types. */
  public static Batch concatenate(List<Batch> batches) {
    if (batches.size() == 1) {
      return batches.get(0);
    }
    BatchBuilder builder =
        new BatchBuilder(batches.get(0).columns().stream().map(Column::type).toList());
    batches.forEach(batch -> builder.addRange(batch, 0, batch.rowCount()));
    return builder.build();
  }

  /** Returns a column's builder. After adding one value to each, call {@link #endRow}. */
  public ColumnBuilder getColumn(int index) {
    return columns[index];
  }

  /** Makes room for {@code additionalCount} more rows. */
  public void reserveRows(int additionalCount) {
    for (ColumnBuilder column : columns) {
      column.ensureCapacity(additionalCount);
    }
  }

  public void endRow() {
    rowCount++;
  }

  /** Appends one row of values as {@link Batch#getRow} returns them, or throws and adds nothing. */
  public BatchBuilder addRow(List<? extends @Nullable Object> values) {
    if (values.size() != columns.length) {
      throw new IllegalArgumentException(
          "a row has "
              + values.size()
              + " values, but the batch has "
              + columns.length
              + " columns");
    }
    for (int index = 0; index < columns.length; index++) {
      Object value = values.get(index);
      if (value != null && !canHoldValue(columns[index].getType(), value)) {
        throw new IllegalArgumentException(
            "column %d is %s, but its value is the %s %s"
                .formatted(
                    index, columns[index].getType(), value.getClass().getSimpleName(), value));
      }
    }
    for (int index = 0; index < columns.length; index++) {
      columns[index].addObject(values.get(index));
    }
    endRow();
    return this;
  }

  /** Appends the rows {@code from} to {@code to - 1} of {@code batch}. */
  public void addRange(Batch batch, int from, int to) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].addRange(batch.getColumn(index), from, to);
    }
    rowCount += to - from;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the batch and leaves this builder empty. */
  public Batch build() {
    Batch batch = new Batch(rowCount, Arrays.stream(columns).map(ColumnBuilder::build).toList());
    rowCount = 0;
    return batch;
  }

  private static boolean canHoldValue(FieldType type, Object value) {
    return switch (type) {
      case INT64, TIMESTAMP ->
          value instanceof Long
              || (value instanceof Number number
                  && (double) number.longValue() == number.doubleValue());
      case TIMESTAMP_MICROS ->
          value instanceof Instant time
              ? Timestamps.fitsMicros(time.toEpochMilli())
              : canHoldValue(FieldType.TIMESTAMP, value)
                  && Timestamps.fitsMicros(((Number) value).longValue());
      case FLOAT64 -> value instanceof Number;
      case BOOL -> value instanceof Boolean;
      case STRING -> value instanceof String;
      default -> Decimals.findViolation(type, value) == null;
    };
  }
}
