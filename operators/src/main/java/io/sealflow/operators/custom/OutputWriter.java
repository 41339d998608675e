package io.sealflow.operators.custom;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Schema;
import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.model.TimerRules;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the records of one output against the declaration and collects them for a chunk. */
final class OutputWriter implements Output {
  private static final byte UNSET = 0;
  private static final byte NULL = 1;
  private static final byte PRESENT = 2;

  /** The size from which records are passed on before the end of their chunk. */
  private static final long MAX_BUFFERED_BYTES = 1 << 20;

  private final Signature.Output output;
  private final Schema baseSchema;
  private final int position;
  private final boolean keepsNegativeZero;
  private final Invocation invocation;
  private final EmissionRules rules;
  private final byte[] statuses;
  private final long[] values;

  /** For a timestamp that is set, whether its value is in milliseconds, or else in microseconds. */
  private final boolean[] isInMillis;

  private final String[] strings;
  private final ColumnBuilder[] columns;
  private int[] causingRows = new int[16];
  private int rowCount;
  private int committedRowCount;

  /** The characters of the strings that were emitted since the last flush. */
  private long characterCount;

  OutputWriter(
      Component.Custom definition, int position, Invocation invocation, TimerRules timerRules) {
    Signature signature = definition.signature();
    keepsNegativeZero = definition.rules() == RuleVersion.V1;
    this.position = position;
    this.invocation = invocation;
    output = signature.outputs().get(position);
    baseSchema = Timestamps.roundToMillis(output.schema());
    rules = EmissionRules.of(signature, output, timerRules);
    statuses = new byte[output.schema().size()];
    values = new long[statuses.length];
    isInMillis = new boolean[statuses.length];
    strings = new String[statuses.length];
    columns =
        output.schema().fields().stream()
            .map(field -> new ColumnBuilder(field.type()))
            .toArray(ColumnBuilder[]::new);
  }

  @Override
  public String getName() {
    return output.name();
  }

  @Override
  public Schema getSchema() {
    return baseSchema;
  }

  @Override
  public OutputField getField(String name) {
    int column = output.schema().requireIndex(name);
    return new OutputField(name, baseSchema.getField(column).type(), position, column);
  }

  @Override
  public Output setLong(OutputField field, long value) {
    if (field.type() != FieldType.TIMESTAMP) {
      return setField(field, FieldType.INT64, value);
    }
    setField(field, FieldType.TIMESTAMP, value);
    isInMillis[field.column()] = true;
    return this;
  }

  @Override
  public Output setMicros(OutputField field, long epochMicros) {
    setField(field, FieldType.TIMESTAMP, epochMicros);
    isInMillis[field.column()] = false;
    return this;
  }

  @Override
  public Output setDecimal(OutputField field, BigDecimal value) {
    String violation =
        field.type().isDecimal()
            ? Decimals.findViolation(field.type(), value)
            : "it is " + field.type();
    if (violation != null) {
      throw new ViolationException(
          ErrorCode.INVALID_OUTPUT,
          "field '%s' of output '%s' cannot hold the decimal %s: %s"
              .formatted(field.name(), output.name(), value, violation));
    }
    return setField(field, field.type(), Decimals.fromObject(field.type(), value));
  }

  @Override
  public Output setDouble(OutputField field, double value) {
    return setField(
        field,
        FieldType.FLOAT64,
        keepsNegativeZero ? Double.doubleToLongBits(value) : CanonicalValues.encodeFloat(value));
  }

  @Override
  public Output setBoolean(OutputField field, boolean value) {
    return setField(field, FieldType.BOOL, value ? 1 : 0);
  }

  @Override
  public Output setString(OutputField field, String value) {
    setField(field, FieldType.STRING, 0);
    strings[field.column()] = Objects.requireNonNull(value, "value is null; call setNull");
    return this;
  }

  @Override
  public Output setNull(OutputField field) {
    setField(field, field.type(), 0);
    statuses[field.column()] = NULL;
    return this;
  }

  @Override
  public void emit() {
    invocation.hasUsedOutput = true;
    try {
      for (EmissionRules.Preserved preserved : getRule().preserved()) {
        applyPreserved(preserved.column(), preserved.source());
      }
      for (int column = 0; column < columns.length; column++) {
        checkValue(column);
      }
      appendRow();
    } finally {
      Arrays.fill(statuses, UNSET);
    }
  }

  /** Keeps the records of the callback that has ended if it succeeded, and discards them if not. */
  void endCallback(boolean isSuccessful) {
    Arrays.fill(statuses, UNSET);
    if (!isSuccessful) {
      rowCount = committedRowCount;
      for (ColumnBuilder column : columns) {
        column.truncate(rowCount);
      }
    }
    committedRowCount = rowCount;
  }

  boolean isFull() {
    return (long) rowCount * columns.length * Long.BYTES + characterCount >= MAX_BUFFERED_BYTES;
  }

  /** Passes the collected records, if any, and the key of each to {@code consumer}. */
  void flushRows(BiConsumer<Batch, Rows> consumer) {
    characterCount = 0;
    if (rowCount > 0) {
      Batch rows = new Batch(rowCount, Stream.of(columns).map(ColumnBuilder::build).toList());
      rowCount = 0;
      committedRowCount = 0;
      consumer.accept(rows, invocation.key.getRows().select(causingRows, rows.rowCount()));
    }
  }

  private Output setField(OutputField field, FieldType type, long value) {
    if (field.output() != position || field.type() != type) {
      throw new IllegalArgumentException(
          "'%s' is not a %s field of output '%s'".formatted(field.name(), type, output.name()));
    }
    invocation.hasUsedOutput = true;
    statuses[field.column()] = PRESENT;
    values[field.column()] = value;
    return this;
  }

  private EmissionRules.Rule getRule() {
    EmissionRules.Rule rule =
        switch (invocation.callback) {
          case RECORD -> rules.recordRules().get(invocation.input);
          case TIMER -> rules.timerRule();
          case CLOSE -> rules.closeRule();
          case NONE ->
              throw new IllegalStateException(
                  "emit is valid only in onRecord, onTimer and onClose");
        };
    if (!rule.isAllowed()) {
      String expected =
          invocation.callback == Invocation.Callback.RECORD
              ? "emitting path that is not final from input '"
                  + invocation.record.getInput().getName()
                  + "'"
              : invocation.callback == Invocation.Callback.CLOSE
                  ? "final path"
                  : "emitting OW path";
      throw new ViolationException(
          ErrorCode.PATH_VIOLATION,
          "the component emitted on output '" + output.name() + "', which has no " + expected);
    }
    return rule;
  }

  /** Copies a preserved value into an unset field, and compares it with a set one. */
  private void applyPreserved(int column, int source) {
    if (source < 0) {
      applyTimerTime(
          column, source == EmissionRules.TIMER_TIME ? rules.timerTimes().get(column) : null);
      return;
    }
    ValuesView cause =
        invocation.callback == Invocation.Callback.RECORD ? invocation.record : invocation.key;
    Column expected = cause.getColumn(source);
    int row = invocation.row;
    byte status = expected.isNull(row) ? NULL : PRESENT;
    if (statuses[column] != UNSET
        && (statuses[column] != status
            || (status == PRESENT && !hasValue(column, expected, row)))) {
      throw createFieldViolation(
          ErrorCode.PRESERVES_VIOLATION, column, "differs from the input field that it preserves");
    }
    statuses[column] = status;
    values[column] = expected.values()[row];
    isInMillis[column] = expected.type() == FieldType.TIMESTAMP;
    strings[column] = expected.type() == FieldType.STRING ? expected.getString(row) : "";
  }

  private boolean hasValue(int column, Column expected, int row) {
    return switch (expected.type()) {
      case STRING -> strings[column].equals(expected.getString(row));
      case TIMESTAMP, TIMESTAMP_MICROS -> hasTime(column, expected.type(), expected.values()[row]);
      default -> values[column] == expected.values()[row];
    };
  }

  /** A time that was set in milliseconds matches every microsecond in it. */
  private boolean hasTime(int column, FieldType type, long time) {
    if (isInMillis[column]) {
      return values[column] == Timestamps.toMillis(type, time);
    }
    return values[column]
        == (type == FieldType.TIMESTAMP_MICROS
            ? time
            : Timestamps.fromMillisSaturated(FieldType.TIMESTAMP_MICROS, time));
  }

  private long getMillis(int column) {
    return isInMillis[column]
        ? values[column]
        : Timestamps.toMillis(FieldType.TIMESTAMP_MICROS, values[column]);
  }

  /** Converts a timestamp that is set to the unit of its column, which must lose nothing. */
  private void convertTime(int column, FieldType type) {
    long millis = getMillis(column);
    if (type == FieldType.TIMESTAMP_MICROS && !Timestamps.fitsMicros(millis)) {
      throw createFieldViolation(ErrorCode.INVALID_OUTPUT, column, Timestamps.RANGE_VIOLATION);
    }
    if (type == FieldType.TIMESTAMP && !hasTime(column, type, millis)) {
      throw createFieldViolation(
          ErrorCode.INVALID_OUTPUT,
          column,
          "has a fraction of a millisecond; declare it with 'precision: us'");
    }
    if (type == FieldType.TIMESTAMP || isInMillis[column]) {
      values[column] = Timestamps.fromMillis(type, millis);
    }
  }

  /**
   * Applies the value that {@code mapping} computes from the timer's time, or else that time as a
   * minimum.
   */
  private void applyTimerTime(int column, @Nullable TimeMapping mapping) {
    long expected = mapping == null ? invocation.timeMillis : mapping.apply(invocation.timeMillis);
    if (mapping != null && statuses[column] == UNSET) {
      statuses[column] = PRESENT;
      values[column] = expected;
      isInMillis[column] = true;
    }
    if (statuses[column] != PRESENT
        || getMillis(column) < expected
        || (mapping != null && !hasTime(column, FieldType.TIMESTAMP, expected))) {
      throw createFieldViolation(
          ErrorCode.PRESERVES_VIOLATION,
          column,
          mapping == null
              ? "is a preserved timestamp, so in onTimer it must not precede the timer's time"
              : "is a sealed time, which in onTimer follows from the timer's time; leave it unset");
    }
  }

  private void checkValue(int column) {
    Field field = output.schema().getField(column);
    if (statuses[column] != PRESENT) {
      if (!field.optional()) {
        throw createFieldViolation(
            ErrorCode.INVALID_OUTPUT, column, "is required but has no value");
      }
    } else if (field.type() == FieldType.STRING) {
      if (strings[column].length() > BatchSizes.MAX_EVENT_CHARACTERS) {
        throw createFieldViolation(
            ErrorCode.INVALID_OUTPUT,
            column,
            "has more than " + BatchSizes.MAX_EVENT_CHARACTERS + " characters");
      }
      if (CanonicalValues.hasUnpairedSurrogate(strings[column])) {
        throw createFieldViolation(ErrorCode.INVALID_OUTPUT, column, "has an unpaired surrogate");
      }
    } else if (field.type().isTimestamp()) {
      convertTime(column, field.type());
    } else if (!isWithinBounds(field, values[column])) {
      throw createFieldViolation(
          ErrorCode.INVALID_OUTPUT,
          column,
          "is outside min %s, max %s"
              .formatted(
                  Decimals.formatBound(field.type(), field.min()),
                  Decimals.formatBound(field.type(), field.max())));
    }
  }

  private static boolean isWithinBounds(Field field, long value) {
    return field.type() == FieldType.FLOAT64
        ? field.containsDouble(Double.longBitsToDouble(value))
        : field.containsLong(value);
  }

  private ViolationException createFieldViolation(ErrorCode code, int column, String problem) {
    String field = output.schema().getField(column).name();
    return new ViolationException(
        code, "field '%s' of output '%s' %s".formatted(field, output.name(), problem));
  }

  private void appendRow() {
    for (int column = 0; column < columns.length; column++) {
      if (statuses[column] != PRESENT) {
        columns[column].addNull();
      } else if (columns[column].getType() == FieldType.STRING) {
        columns[column].addString(strings[column]);
        characterCount += strings[column].length();
      } else {
        columns[column].addLong(values[column]);
      }
    }
    if (rowCount == causingRows.length) {
      causingRows = Arrays.copyOf(causingRows, 2 * rowCount);
    }
    causingRows[rowCount++] = invocation.row;
  }
}
