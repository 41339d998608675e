package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Column;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Encodes the strings of a key column on first use, each entry of a small dictionary only once. */
final class Utf8Column {
  private final Column column;
  private final int rowCount;
  private byte @Nullable [] @Nullable [] texts;

  Utf8Column(Column column, int rowCount) {
    this.column = column;
    this.rowCount = rowCount;
  }

  /** Returns the bytes of {@link EncodedKeys#getStringKey}, which must not be modified. */
  byte[] getBytes(int row) {
    if (texts == null) {
      texts = new byte[Math.min(rowCount, column.dictionary().length + 1)][];
    }
    int entry = column.isNull(row) ? column.dictionary().length : (int) column.values()[row];
    int index = column.dictionary().length < rowCount ? entry : row;
    byte[] text = texts[index];
    if (text == null) {
      text = EncodedKeys.getStringKey(column, row).getBytes(StandardCharsets.UTF_8);
      texts[index] = text;
    }
    return text;
  }
}
