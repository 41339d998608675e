package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.id.LogPosition;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * At least one consecutive record of a sink. Timestamps are in milliseconds, rounded down, except
 * in {@link #getInstant} and {@link #getExactRows}.
 */
public final class SinkBatch {
  private final Schema schema;
  private final Batch rows;
  private final LogPosition entry;
  private final Cursor start;
  private final int slot;
  private final long checksum;
  private @Nullable Batch roundedRows;

  SinkBatch(Schema schema, Batch rows, LogPosition entry, Cursor start, int slot, long checksum) {
    this.schema = schema;
    this.rows = rows;
    this.entry = entry;
    this.start = start;
    this.slot = slot;
    this.checksum = checksum;
  }

  public Schema getSchema() {
    return Timestamps.roundToMillis(schema);
  }

  /** Returns the schema of {@link #getExactRows}. */
  public Schema getExactSchema() {
    return schema;
  }

  public int getRowCount() {
    return rows.rowCount();
  }

  /** Returns the records in columnar form, which is the fast way to read them. */
  public Batch getRows() {
    Batch rounded = roundedRows;
    if (rounded == null) {
      rounded = Timestamps.roundToMillis(rows);
      roundedRows = rounded;
    }
    return rounded;
  }

  /**
   * As {@link #getRows}, but a timestamp with {@code precision: us} is a column of microseconds.
   */
  public Batch getExactRows() {
    return rows;
  }

  /** Returns the timestamp {@code field} of one record with all its digits, or null. */
  public @Nullable Instant getInstant(String field, int row) {
    Objects.checkIndex(row, rows.rowCount());
    Column column = rows.getColumn(schema.requireIndex(field));
    if (!column.type().isTimestamp()) {
      throw new IllegalArgumentException(
          "field '" + field + "' is " + column.type() + ", not timestamp");
    }
    return column.isNull(row) ? null : column.getInstant(row);
  }

  public Column getColumn(String field) {
    return getRows().getColumn(schema.requireIndex(field));
  }

  /** Returns one record by field name, with values as by {@link Column#getObject}. */
  public Map<String, @Nullable Object> getRecord(int row) {
    Objects.checkIndex(row, rows.rowCount());
    return toRecord(schema, getRows(), row);
  }

  static Map<String, @Nullable Object> toRecord(Schema schema, Batch batch, int row) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (int field = 0; field < schema.size(); field++) {
      values.put(schema.getField(field).name(), batch.getColumn(field).getObject(row));
    }
    return values;
  }

  /** Returns the log entry that holds the records. Only records of one log are ordered. */
  public LogPosition getEntry() {
    return entry;
  }

  /**
   * Returns whether all records of this batch precede {@code cursor}, which is of the same sink.
   */
  public boolean isBefore(Cursor cursor) {
    return cursor.getPipelineVersion() == start.getPipelineVersion()
        ? slot < cursor.getLogCount() && entry.offset() < cursor.getLog(slot).offset()
        : cursor.getPipelineVersion() > start.getPipelineVersion();
  }

  /** Returns the cursor after the last record. */
  public Cursor getCursor() {
    return start.withLog(slot, start.getLog(slot).skipEntry(checksum));
  }

  /** Returns the cursor after the record {@code row}. */
  public Cursor getCursorAfter(int row) {
    return Objects.checkIndex(row, rows.rowCount()) == rows.rowCount() - 1
        ? getCursor()
        : start.withLog(slot, start.getLog(slot).skipRows(row + 1, checksum));
  }
}
