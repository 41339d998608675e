package io.sealflow.model.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The strings of a large table in one array of UTF-8, which saves an object for each. A table has
 * no empty string, so that stands for a null.
 *
 * @param starts the position of each row in {@code bytes}, and then their length
 */
record PackedStrings(byte[] bytes, int[] starts) implements TableColumn {
  @Override
  public @Nullable String getObject(int row) {
    int length = starts[row + 1] - starts[row];
    return length == 0 ? null : new String(bytes, starts[row], length, UTF_8);
  }

  @Override
  public Column gather(int[] rows, int count, boolean hasMissingRow, ArrayArena arena) {
    ColumnBuilder builder = new ColumnBuilder(FieldType.STRING);
    for (int index = 0; index < count; index++) {
      builder.addObject(getObject(rows[index]));
    }
    return builder.build();
  }

  @Override
  public boolean hasValue(int row, Column key, int keyRow) {
    return key.getString(keyRow).equals(getObject(row));
  }

  @Override
  public long getHeapBytes() {
    return bytes.length + (long) Integer.BYTES * starts.length;
  }
}
