package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accumulator whose state is one object, or null without values. A partial state is the object's
 * encoding and a sign.
 */
abstract class ObjectAccumulator<T> implements Accumulator {
  private final Codec<T> codec;
  private final int object;

  ObjectAccumulator(StateLayout layout, String name, Codec<T> codec) {
    this.codec = codec;
    object = layout.addObject(name, codec);
  }

  /** Adds {@code source} to the row's state for a {@code sign} of 1, and removes it for -1. */
  abstract void mergeState(Slots slots, int row, T source, int sign);

  abstract void writeValue(Slots slots, int row, VectorBuilder results);

  @SuppressWarnings("unchecked") // Only setState stores the object.
  final @Nullable T getState(Slots slots, int row) {
    return (T) slots.getObject(row, object);
  }

  final void setState(Slots slots, int row, @Nullable T state) {
    slots.setObject(row, object, state);
  }

  @Override
  public List<Field> getPartialFields() {
    return List.of(
        Field.of("state", FieldType.STRING).withOptional(true), Field.of("sign", FieldType.INT64));
  }

  @Override
  public List<Column> readPartials(Slots slots) {
    VectorBuilder states = new VectorBuilder(FieldType.STRING, slots.getCount());
    long[] signs = new long[slots.getCount()];
    for (int row = 0; row < slots.getCount(); row++) {
      T state = getState(slots, row);
      states.setObject(row, state == null ? null : encodeState(state));
      signs[row] = 1;
    }
    return List.of(states.build().column(), Column.of(FieldType.INT64, signs));
  }

  @Override
  public void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    Column states = partials.getFirst();
    for (int row = 0; row < slots.getCount(); row++) {
      if (!states.isNull(row)) {
        mergeState(
            slots, row, decodeState(states.getString(row)), (int) partials.getLast().values()[row]);
      }
      if (running != null) {
        writeValue(slots, row, running);
      }
    }
  }

  @Override
  public List<Column> negatePartials(List<Column> partials, int rowCount) {
    return Accumulator.negateLastColumn(partials, rowCount);
  }

  private String encodeState(T state) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      codec.write(state, new DataOutputStream(bytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  private T decodeState(String text) {
    try {
      return codec.read(
          new DataInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text))));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
