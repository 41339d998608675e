package io.sealflow.gateway.format;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.gateway.format.ParsedRows.FormerMisspelling;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.model.text.InputSchema;
import io.sealflow.model.text.ValueParser;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.ColumnBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the texts of fields, in any order, into batches of rows and rejections. */
final class RowAssembler {
  private static final int MAX_RECORD_COUNT = 8192;
  private static final int MAX_TEXT_LENGTH = 1 << 19;
  private static final int MAX_VALUE_COUNT = 1 << 19;
  private static final int MAX_REASON_LENGTH = 400;
  static final String MALFORMED = "INVALID_EVENT";

  private enum State {
    ABSENT,
    NULL,
    PRESENT,
    FAILED
  }

  private final Schema schema;
  private final Consumer<ParsedRows> consumer;
  private final Field[] fields;
  private final BatchBuilder builder;
  private final ValueParser[] parsers;
  private final long[] lines = new long[MAX_RECORD_COUNT];
  private List<Rejection> rejections = new ArrayList<>();
  private List<Rejection> surplusRows = new ArrayList<>();
  private List<FormerMisspelling> formerMisspellings = new ArrayList<>();
  private int textLength;
  private long recordCount;

  private long totalRowCount;

  // The record in progress, which a flush leaves untouched.
  private final State[] states;
  private final long[] values;
  private final String[] strings;
  private final @Nullable String[] fieldFailures;
  private final List<FormerMisspelling> recordMisspellings = new ArrayList<>();
  private @Nullable String failure;

  final boolean allowsEmptySurplusCells;
  final List<Schema> earlierSchemas;
  final Map<String, String> fieldPaths;
  @Nullable String headerViolation;

  RowAssembler(InputSchema input, Consumer<ParsedRows> consumer) {
    allowsEmptySurplusCells = input.allowsEmptySurplusCells();
    earlierSchemas = input.earlierSchemas();
    fieldPaths = input.fieldPaths();
    schema = input.schema();
    this.consumer = consumer;
    fields = schema.fields().toArray(Field[]::new);
    builder = new BatchBuilder(schema);
    parsers = input.createParsers();
    fieldFailures = new String[schema.size()];
    values = new long[schema.size()];
    strings = new String[schema.size()];
    states = new State[schema.size()];
    Arrays.fill(states, State.ABSENT);
  }

  Field getField(int index) {
    return fields[index];
  }

  Schema getSchema() {
    return schema;
  }

  /** Returns how many records, empty ones included, have ended. */
  long getRecordCount() {
    return recordCount;
  }

  /** Accounts for {@code count} records that another assembler has read. */
  void skipRecords(long count) {
    recordCount += count;
  }

  void setText(int field, char[] text, int offset, int length) {
    setState(field, State.PRESENT);
    try {
      if (fields[field].type() == FieldType.STRING) {
        strings[field] =
            (String) ValueText.parseValue(FieldType.STRING, new String(text, offset, length));
        textLength += length;
      } else {
        values[field] = parsers[field].parse(text, offset, length);
      }
    } catch (IllegalArgumentException exception) {
      failField(field, String.valueOf(exception.getMessage()));
    }
  }

  void setNull(int field) {
    setState(field, State.NULL);
  }

  void failField(int field, String reason) {
    fieldFailures[field] = states[field] == State.FAILED ? fieldFailures[field] : reason;
    states[field] = State.FAILED;
  }

  /** Forgets the value or the failure of {@code field} in the record in progress. */
  void clearField(int field) {
    states[field] = State.ABSENT;
  }

  boolean isAbsent(int field) {
    return states[field] == State.ABSENT;
  }

  void addFormerMisspelling(FormerMisspelling misspelling) {
    recordMisspellings.add(misspelling);
  }

  /** Rejects the record in progress for a reason that outranks those of its fields. */
  void failRecord(String reason) {
    failure = reason;
  }

  void endRecord(long line) {
    endRecord(line, null);
  }

  /** With {@code surplusReason}, the record has empty surplus cells, which are allowed. */
  void endRecord(long line, @Nullable String surplusReason) {
    for (int field = 0; field < states.length && failure == null; field++) {
      if (states[field] == State.FAILED) {
        failure = "field '" + fields[field].name() + "': " + fieldFailures[field];
      } else if (states[field] != State.PRESENT && !fields[field].optional()) {
        failure = "field '" + fields[field].name() + "': a value is required";
      }
    }
    if (failure == null) {
      lines[builder.getRowCount()] = line;
      appendRow();
      totalRowCount++;
      if (!recordMisspellings.isEmpty()) {
        formerMisspellings.addAll(recordMisspellings);
      }
      if (surplusReason != null) {
        surplusRows.add(new Rejection(line, MALFORMED, surplusReason));
      }
    } else {
      String reason = failure.substring(0, Math.min(failure.length(), MAX_REASON_LENGTH));
      rejections.add(new Rejection(line, MALFORMED, reason));
    }
    discardRecord();
    if (builder.getRowCount() + rejections.size() == MAX_RECORD_COUNT
        || builder.getRowCount() * fields.length >= MAX_VALUE_COUNT
        || textLength > MAX_TEXT_LENGTH) {
      flush();
    }
  }

  long getTotalRowCount() {
    return totalRowCount;
  }

  void discardRecord() {
    Arrays.fill(states, State.ABSENT);
    failure = null;
    recordMisspellings.clear();
    recordCount++;
  }

  void flush() {
    int rowCount = builder.getRowCount();
    if (rowCount > 0 || !rejections.isEmpty()) {
      ParsedRows rows =
          new ParsedRows(
              builder.build(),
              Arrays.copyOf(lines, rowCount),
              rejections,
              surplusRows,
              headerViolation,
              formerMisspellings);
      formerMisspellings = new ArrayList<>();
      surplusRows = new ArrayList<>();
      rejections = new ArrayList<>();
      textLength = 0;
      consumer.accept(rows);
    }
  }

  private void setState(int field, State state) {
    if (states[field] != State.ABSENT) {
      failField(field, "it occurs twice");
    } else {
      states[field] = state;
    }
  }

  private void appendRow() {
    for (int index = 0; index < states.length; index++) {
      Field field = fields[index];
      ColumnBuilder column = builder.getColumn(index);
      if (states[index] != State.PRESENT) {
        column.addNull();
      } else if (field.type() == FieldType.STRING) {
        column.addString(strings[index]);
      } else {
        column.addLong(values[index]);
      }
    }
    builder.endRow();
  }
}
