package io.sealflow.operators.state;

import io.sealflow.store.StoreCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Consecutive entries of a store. If {@code isLast}, their cursor has ended. */
record EntryChunk(List<byte[]> keys, List<byte[]> values, boolean isLast) {
  /**
   * Reads up to {@link Slots#CHUNK_ROW_COUNT} entries, and stops once they have {@code maxBytes}.
   */
  static EntryChunk readChunk(StoreCursor cursor, long maxBytes) {
    return readChunk(cursor, maxBytes, value -> value.length);
  }

  /** {@code getValueBytes} returns the size for which a value counts. */
  static EntryChunk readChunk(
      StoreCursor cursor, long maxBytes, ToLongFunction<byte[]> getValueBytes) {
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    for (long byteCount = 0; byteCount < maxBytes && keys.size() < Slots.CHUNK_ROW_COUNT; ) {
      if (!cursor.moveNext()) {
        return new EntryChunk(keys, values, true);
      }
      keys.add(cursor.getKey());
      values.add(cursor.getValue());
      byteCount += keys.getLast().length + getValueBytes.applyAsLong(values.getLast());
    }
    return new EntryChunk(keys, values, false);
  }
}
