package io.sealflow.client;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.TimestampFormat;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.log.EventRules;
import io.sealflow.protocol.topology.Source;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks, on the caller's thread, that values and columns have the types of the schema. */
final class EventShapes {
  private static final int MAX_BYTES_PER_CHARACTER = 3;
  private static final int MAX_BYTES_PER_VALUE = 12;

  private EventShapes() {}

  /** Appends nulls for omitted last fields that are optional, as those that a replacement adds. */
  static List<? extends @Nullable Object> appendNulls(
      Schema schema, List<? extends @Nullable Object> values) {
    if (values.size() == schema.size() || !EventRules.coversRequiredFields(schema, values.size())) {
      return values;
    }
    List<@Nullable Object> completed = new ArrayList<>(values);
    completed.addAll(Collections.nCopies(schema.size() - values.size(), null));
    return completed;
  }

  /** Like {@link #appendNulls(Schema, List)}, for the columns of {@code batch}. */
  static Batch appendNulls(Schema schema, Batch batch) {
    int count = batch.columns().size();
    if (count == schema.size() || !EventRules.coversRequiredFields(schema, count)) {
      return batch;
    }
    List<Column> columns = new ArrayList<>(batch.columns());
    schema
        .fields()
        .subList(count, schema.size())
        .forEach(field -> columns.add(Column.ofNulls(field.type(), batch.rowCount())));
    return new Batch(batch.rowCount(), columns);
  }

  /** Returns an upper bound of the event's encoded size; throws INVALID_EVENT for a wrong type. */
  static int checkValues(Schema schema, List<? extends @Nullable Object> values) {
    checkFieldCount(schema, values.size());
    long characterCount = 0;
    for (int index = 0; index < schema.size(); index++) {
      Field field = schema.getField(index);
      Object value = values.get(index);
      if (value != null && !hasType(value, field.type())) {
        throw createError(
            "field '%s' is %s, but its value is the %s %s"
                .formatted(field.name(), field.type(), value.getClass().getSimpleName(), value));
      }
      String problem =
          value != null && field.type().isDecimal()
              ? Decimals.findViolation(field.type(), value)
              : null;
      if (problem != null) {
        throw createError("field '%s' is %s: %s".formatted(field.name(), value, problem));
      }
      characterCount += value instanceof String text ? text.length() : 0;
    }
    String violation = EventRules.findSizeViolation(characterCount);
    if (violation != null) {
      throw createError(violation);
    }
    return getMaxRowBytes(schema, characterCount);
  }

  /**
   * Returns {@code values} with each timestamp, an Instant or a number, as by {@link
   * Timestamps#toObject}.
   */
  static List<? extends @Nullable Object> convertTimestamps(
      Source source, List<? extends @Nullable Object> values) {
    List<@Nullable Object> converted = null;
    for (int index = 0; index < values.size(); index++) {
      Object value =
          source.schema().getField(index).type().isTimestamp() ? values.get(index) : null;
      if (value != null) {
        Object time = convertTimestamp(source, index, value);
        if (!time.equals(value)) {
          converted = converted == null ? new ArrayList<>(values) : converted;
          converted.set(index, time);
        }
      }
    }
    return converted == null ? values : converted;
  }

  private static Object convertTimestamp(Source source, int fieldIndex, Object timestamp) {
    FieldType type = source.schema().getField(fieldIndex).type();
    try {
      return Timestamps.toObject(
          type,
          timestamp instanceof Instant time
              ? Timestamps.fromInstant(type, time)
              : source
                  .getTimestampFormat(fieldIndex)
                  .convertNumber(type, ((Number) timestamp).longValue()));
    } catch (IllegalArgumentException exception) {
      throw createError(
          "field '" + source.schema().getField(fieldIndex).name() + "': " + exception.getMessage());
    }
  }

  /** Describes a timestamp column whose values all look like another unit, or returns null. */
  static @Nullable String findOtherUnit(Source source, Batch batch) {
    for (int index = 0; index < Math.min(source.schema().size(), batch.columns().size()); index++) {
      Column column = batch.getColumn(index);
      TimestampFormat.Unit unit =
          column.type() == FieldType.TIMESTAMP
                  && source.getTimestampFormat(index).unit() != TimestampFormat.Unit.MS
              ? findCommonUnit(column, batch.rowCount())
              : null;
      if (unit != null) {
        return "the column of field '%s' looks like epoch %s, but a batch holds milliseconds; convert it, or declare 'unit: ms'"
            .formatted(source.schema().getField(index).name(), unit.getDescription());
      }
    }
    return null;
  }

  private static TimestampFormat.@Nullable Unit findCommonUnit(Column column, int rowCount) {
    boolean[] nulls = column.nulls();
    TimestampFormat.Unit unit = null;
    for (int row = 0; row < Math.min(rowCount, column.values().length); row++) {
      if (nulls == null || row >= nulls.length || !nulls[row]) {
        unit = TimestampFormat.findOtherUnit(column.values()[row]);
        if (unit == null) {
          return null;
        }
      }
    }
    return unit;
  }

  /**
   * Returns {@code batch} with one representation of each float64, and the precisions of {@code
   * schema}.
   */
  static Batch normalizeColumns(Schema schema, Batch batch) {
    List<Column> columns = new ArrayList<>(Timestamps.convertPrecisions(schema, batch).columns());
    columns.replaceAll(
        column -> {
          if (column.type() != FieldType.FLOAT64) {
            return column;
          }
          long[] values = new long[batch.rowCount()];
          Arrays.setAll(
              values,
              row -> CanonicalValues.encodeFloat(Double.longBitsToDouble(column.values()[row])));
          return new Column(column.type(), values, column.nulls(), column.dictionary());
        });
    return new Batch(batch.rowCount(), columns);
  }

  /**
   * Like {@link #checkValues}, for the largest row of {@code batch}. Oversized rows pass, and are
   * refused singly.
   */
  static int checkBatch(Schema schema, Batch batch) {
    checkFieldCount(schema, batch.columns().size());
    int rowCount = batch.rowCount();
    long characterCount = 0;
    for (int index = 0; index < schema.size(); index++) {
      Field field = schema.getField(index);
      Column column = batch.getColumn(index);
      boolean[] nulls = column.nulls();
      if (column.type().getBaseType() != field.type().getBaseType()) {
        throw createError(
            "field '%s' is %s, but its column is %s"
                .formatted(field.name(), field.type(), column.type()));
      }
      if (column.values().length < rowCount || (nulls != null && nulls.length < rowCount)) {
        throw createError(
            "the column of field '%s' has fewer than %d rows".formatted(field.name(), rowCount));
      }
      if (field.type() == FieldType.STRING) {
        checkRange(field, column, rowCount, column.dictionary().length);
        characterCount += findMaxLength(field, column, rowCount);
      } else if (field.type() == FieldType.BOOL) {
        checkRange(field, column, rowCount, 2);
      }
    }
    return getMaxRowBytes(schema, characterCount);
  }

  private static boolean hasType(Object value, FieldType type) {
    boolean isInteger = value instanceof Long || value instanceof Integer;
    return switch (type) {
      case INT64 -> isInteger;
      case TIMESTAMP, TIMESTAMP_MICROS ->
          isInteger || (value instanceof Instant time && fitsMillis(time));
      case FLOAT64 -> isInteger || value instanceof Double || value instanceof Float;
      case BOOL -> value instanceof Boolean;
      case STRING -> value instanceof String;
      default -> isInteger || value instanceof BigDecimal;
    };
  }

  private static boolean fitsMillis(Instant time) {
    return Math.abs(time.getEpochSecond()) < Long.MAX_VALUE / 1000;
  }

  private static void checkFieldCount(Schema schema, int count) {
    if (count != schema.size()) {
      throw createError("got %d values for the fields %s".formatted(count, schema.getNames()));
    }
  }

  private static void checkRange(Field field, Column column, int rowCount, int limit) {
    long[] values = column.values();
    for (int row = 0; row < rowCount; row++) {
      if (values[row] < 0 || values[row] >= limit) {
        throw createError(
            "row %d of field '%s' holds %d, outside 0 to %d"
                .formatted(row, field.name(), values[row], limit - 1));
      }
    }
  }

  private static int findMaxLength(Field field, Column column, int rowCount) {
    String[] dictionary = column.dictionary();
    boolean scansRows = dictionary.length > rowCount;
    int maxLength = 0;
    for (int index = 0; index < Math.min(dictionary.length, rowCount); index++) {
      String text = scansRows ? column.getString(index) : dictionary[index];
      if (text == null) {
        throw createError("the dictionary of field '" + field.name() + "' holds null");
      }
      maxLength = Math.max(maxLength, text.length());
    }
    return maxLength;
  }

  /**
   * Returns whether a batch for which {@link #checkBatch} returned this may have oversized rows.
   */
  static boolean mayExceedSizeLimit(Schema schema, int maxRowBytes) {
    return maxRowBytes >= getMaxRowBytes(schema, BatchSizes.MAX_EVENT_CHARACTERS);
  }

  private static int getMaxRowBytes(Schema schema, long characterCount) {
    return (schema.size() + 1) * MAX_BYTES_PER_VALUE
        + (int) Math.min(characterCount, BatchSizes.MAX_EVENT_CHARACTERS) * MAX_BYTES_PER_CHARACTER;
  }

  private static ProducerException createError(String message) {
    return new ProducerException(ProducerException.Code.INVALID_EVENT, message);
  }
}
