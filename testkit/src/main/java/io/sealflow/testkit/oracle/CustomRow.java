package io.sealflow.testkit.oracle;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.Row;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The values that a custom component reads.
 *
 * @param input null for the key of a partition
 */
record CustomRow(@Nullable Input input, Tuple values) implements Row {
  @Override
  public Input getInput() {
    return requireNonNull(input, "a partition key has no input");
  }

  @Override
  public boolean isNull(InputField field) {
    return values.get(field.column()) == null;
  }

  @Override
  public long getLong(InputField field) {
    return Times.getMillis(getValue(field));
  }

  @Override
  public long getMicros(InputField field) {
    return Times.getMicros(getValue(field));
  }

  @Override
  public BigDecimal getDecimal(InputField field) {
    return (BigDecimal) getValue(field);
  }

  @Override
  public double getDouble(InputField field) {
    return (Double) getValue(field);
  }

  @Override
  public boolean getBoolean(InputField field) {
    return (Boolean) getValue(field);
  }

  @Override
  public String getString(InputField field) {
    return (String) getValue(field);
  }

  private Object getValue(InputField field) {
    return requireNonNull(values.get(field.column()), () -> "'" + field.name() + "' is null");
  }
}
