package io.sealflow.protocol.log;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The conditions on a source's events. The producer applies them, and ingest enforces them. */
public final class EventRules {
  private EventRules() {}

  /** Returns whether {@code field} has a minimum or a maximum, as every decimal has. */
  public static boolean hasBounds(Field field) {
    return field.min() != null || field.max() != null || field.type().isDecimal();
  }

  /** Returns whether the first {@code count} fields exist and include every required one. */
  public static boolean coversRequiredFields(Schema schema, int count) {
    return count == schema.size()
        || (count < schema.size()
            && schema.fields().subList(count, schema.size()).stream().allMatch(Field::optional));
  }

  /** Returns the first row from {@code fromRow} that violates {@code field}, or {@code toRow}. */
  public static int findInvalidRow(Field field, Column column, int fromRow, int toRow) {
    if (field.type() == FieldType.STRING) {
      return findInvalidString(field, column, fromRow, toRow);
    }
    if (field.type() == FieldType.TIMESTAMP_MICROS) {
      return findInvalidTime(field, column, fromRow, toRow);
    }
    if (!hasBounds(field) && (field.optional() || column.nulls() == null)) {
      return toRow;
    }
    boolean isFloat = field.type() == FieldType.FLOAT64;
    long[] values = column.values();
    for (int row = fromRow; row < toRow; row++) {
      boolean valid;
      if (column.isNull(row)) {
        valid = field.optional();
      } else if (isFloat) {
        valid = field.containsDouble(Double.longBitsToDouble(values[row]));
      } else {
        valid = field.containsLong(values[row]);
      }
      if (!valid) {
        return row;
      }
    }
    return toRow;
  }

  /** Returns why {@code row} is no valid event of {@code schema}, or null if it is one. */
  public static @Nullable String findViolation(Schema schema, Batch batch, int row) {
    for (int index = 0; index < schema.size(); index++) {
      Field field = schema.getField(index);
      Column column = batch.getColumn(index);
      if (findInvalidRow(field, column, row, row + 1) == row) {
        return describeInvalidRow(field, column, row);
      }
    }
    return findSizeViolation(BatchSizes.getCharacterCount(batch, row, row + 1));
  }

  /** Returns why an event with {@code characterCount} characters is too large, or null. */
  public static @Nullable String findSizeViolation(long characterCount) {
    return characterCount <= BatchSizes.MAX_EVENT_CHARACTERS
        ? null
        : "the strings of an event have %d characters, but the limit is %d"
            .formatted(characterCount, BatchSizes.MAX_EVENT_CHARACTERS);
  }

  /** Explains why {@code row}, which {@link #findInvalidRow} found, violates {@code field}. */
  public static String describeInvalidRow(Field field, Column column, int row) {
    if (column.isNull(row)) {
      return "field '" + field.name() + "' is required, but is null";
    }
    if (field.type() == FieldType.STRING) {
      return "field '" + field.name() + "' has an unpaired surrogate, which is not Unicode text";
    }
    if (field.type() == FieldType.TIMESTAMP_MICROS) {
      return "OVERFLOW: field '" + field.name() + "' " + Timestamps.RANGE_VIOLATION;
    }
    if (field.type() == FieldType.TIMESTAMP) {
      return "OVERFLOW: field '%s' is %d ms, and a derived window of it would start below the least timestamp"
          .formatted(field.name(), column.values()[row]);
    }
    if (field.type().isDecimal() && !Decimals.isInRange(column.values()[row])) {
      return "field '%s' is %s, which has more than %d digits"
          .formatted(field.name(), column.getObject(row), FieldType.DECIMAL_DIGITS);
    }
    return "field '%s' is %s, outside%s%s"
        .formatted(
            field.name(),
            column.getObject(row),
            field.min() == null ? "" : " min " + Decimals.formatBound(field.type(), field.min()),
            field.max() == null ? "" : " max " + Decimals.formatBound(field.type(), field.max()));
  }

  /**
   * Returns the first row from {@code fromRow} that lies in {@code marks}, or {@code toRow}.
   *
   * @param columns returns a column by its index; asked only for those that decide the result
   */
  public static int findSealedRow(
      SealSpec seal, SealMap marks, IntFunction<Column> columns, int fromRow, int toRow) {
    if (marks.isEmpty()) {
      return toRow;
    }
    Column times = seal.isTimed() ? columns.apply(seal.timeField()) : null;
    List<Column> keyColumns = marks.isUniform() ? List.of() : getKeyColumns(seal, columns);
    long maxSealedTime = marks.getMaxTime();
    for (int row = fromRow; row < toRow; row++) {
      long time = times == null ? Long.MAX_VALUE : times.getMillis(row);
      if (SealMap.isSealed(time, maxSealedTime)
          && SealMap.isSealed(time, marks.getTime(keyColumns, row))) {
        return row;
      }
    }
    return toRow;
  }

  /** Names the partition of {@code row} and the seal that covers it. */
  public static String describeSealedRow(
      Source source, SealMap marks, IntFunction<Column> columns, int row) {
    SealSpec seal = requireNonNull(source.seal());
    List<String> values = new ArrayList<>();
    for (int field : seal.keyFields()) {
      values.add(
          source.schema().getField(field).name() + "=" + columns.apply(field).getObject(row));
    }
    if (seal.isTimed()) {
      Instant time = columns.apply(seal.timeField()).getInstant(row);
      values.add(source.schema().getField(seal.timeField()).name() + "=" + time);
    }
    long sealedTime = marks.getTime(getKeyColumns(seal, columns), row);
    return "partition (%s) of source '%s' is sealed%s"
        .formatted(
            String.join(", ", values),
            source.name(),
            sealedTime == SealMap.CLOSED ? "" : " before " + Instant.ofEpochMilli(sealedTime));
  }

  private static int findInvalidTime(Field field, Column column, int fromRow, int toRow) {
    long[] micros = column.values();
    boolean[] invalidNulls = field.optional() ? null : column.nulls();
    for (int row = fromRow; row < toRow; row++) {
      if (!Timestamps.isValidMicros(micros[row]) || (invalidNulls != null && invalidNulls[row])) {
        return row;
      }
    }
    return toRow;
  }

  private static int findInvalidString(Field field, Column column, int fromRow, int toRow) {
    String[] dictionary = column.dictionary();
    if (dictionary.length <= toRow - fromRow
        && (field.optional() || column.nulls() == null)
        && isUnicodeText(dictionary)) {
      return toRow;
    }
    for (int row = fromRow; row < toRow; row++) {
      if (column.isNull(row)
          ? !field.optional()
          : CanonicalValues.hasUnpairedSurrogate(column.getString(row))) {
        return row;
      }
    }
    return toRow;
  }

  private static boolean isUnicodeText(String[] strings) {
    for (String text : strings) {
      if (CanonicalValues.hasUnpairedSurrogate(text)) {
        return false;
      }
    }
    return true;
  }

  private static List<Column> getKeyColumns(SealSpec seal, IntFunction<Column> columns) {
    return seal.keyFields().stream().map(columns::apply).toList();
  }
}
