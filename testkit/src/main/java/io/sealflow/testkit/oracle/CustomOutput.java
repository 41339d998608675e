package io.sealflow.testkit.oracle;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the records that one callback of a custom component emits on one output. */
final class CustomOutput implements Output {
  private final int position;
  private final Signature.Output declaration;
  private final Map<String, @Nullable Object> assignedValues = new HashMap<>();
  private final List<Tuple> emittedRows = new ArrayList<>();

  /** Null if no emitting path leads from the current callback to this output. */
  private @Nullable Map<String, @Nullable Object> preservedValues;

  CustomOutput(int position, Signature.Output declaration) {
    this.position = position;
    this.declaration = declaration;
  }

  void beginCallback(@Nullable Map<String, @Nullable Object> preserved) {
    preservedValues = preserved;
    assignedValues.clear();
    emittedRows.clear();
  }

  void commitCallback(Processor.Emitter emitter) {
    emittedRows.forEach(row -> emitter.emit(position, row));
  }

  @Override
  public String getName() {
    return declaration.name();
  }

  @Override
  public Schema getSchema() {
    return Timestamps.roundToMillis(declaration.schema());
  }

  @Override
  public OutputField getField(String name) {
    int column = getSchema().requireIndex(name);
    return new OutputField(name, getSchema().getField(column).type(), position, column);
  }

  @Override
  public Output setLong(OutputField field, long value) {
    Object preserved = preservedValues == null ? null : preservedValues.get(field.name());
    return setValue(
        field, Objects.equals(Times.roundDown(preserved), value) ? preserved : (Object) value);
  }

  @Override
  public Output setMicros(OutputField field, long epochMicros) {
    return setValue(field, Times.createFromMicros(epochMicros));
  }

  @Override
  public Output setDecimal(OutputField field, BigDecimal value) {
    return setValue(field, DecimalNumbers.checkDigits(value.setScale(field.type().getScale())));
  }

  @Override
  public Output setDouble(OutputField field, double value) {
    return setValue(field, value + 0.0);
  }

  @Override
  public Output setBoolean(OutputField field, boolean value) {
    return setValue(field, value);
  }

  @Override
  public Output setString(OutputField field, String value) {
    return setValue(field, value);
  }

  @Override
  public Output setNull(OutputField field) {
    return setValue(field, null);
  }

  @Override
  public void emit() {
    Map<String, @Nullable Object> preserved =
        requireNonNull(preservedValues, () -> "no emitting path to '" + getName() + "'");
    List<@Nullable Object> values = new ArrayList<>();
    for (Field field : declaration.schema().fields()) {
      String name = field.name();
      Object value = (assignedValues.containsKey(name) ? assignedValues : preserved).get(name);
      if (preserved.containsKey(name) && !Objects.equals(value, preserved.get(name))) {
        throw new IllegalStateException("'" + name + "' is not preserved: " + value);
      }
      if (value == null && !field.optional()) {
        throw new IllegalStateException("'" + name + "' is null but not optional");
      }
      if (value instanceof Instant && field.type() == FieldType.TIMESTAMP) {
        throw new IllegalStateException("'" + name + "' cannot hold " + value);
      }
      values.add(value == null ? null : Times.checkRange(field.type(), value));
    }
    emittedRows.add(Tuple.copyOf(values));
    assignedValues.clear();
  }

  private Output setValue(OutputField field, @Nullable Object value) {
    assignedValues.put(field.name(), value);
    return this;
  }
}
