package io.sealflow.model.table;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers, or the strings of a small table, as a batch holds them.
 *
 * @param matchingRows {@code allRows} without null flags unless the table has nulls, so that every
 *     later loop takes its shortest path
 */
record PlainColumn(Column allRows, Column matchingRows) implements TableColumn {
  private static final int STRING_OVERHEAD_BYTES = 48;

  /** Takes the table's rows from {@code builder}. */
  static PlainColumn build(ColumnBuilder builder, boolean hasNull) {
    builder.addNull();
    int size = builder.size();
    Column built = builder.build();
    long[] values = Arrays.copyOf(built.values(), size);
    boolean[] nulls = Arrays.copyOf(requireNonNull(built.nulls()), size);
    return new PlainColumn(
        new Column(built.type(), values, nulls, built.dictionary()),
        new Column(built.type(), values, hasNull ? nulls : null, built.dictionary()));
  }

  @Override
  public @Nullable Object getObject(int row) {
    return allRows.getObject(row);
  }

  @Override
  public Column gather(int[] rows, int count, boolean hasMissingRow, ArrayArena arena) {
    return (hasMissingRow ? allRows : matchingRows).gather(rows, 0, count, arena);
  }

  @Override
  public boolean hasValue(int row, Column key, int keyRow) {
    return key.type() == FieldType.STRING
        ? allRows.getString(row).equals(key.getString(keyRow))
        : allRows.values()[row] == key.values()[keyRow];
  }

  @Override
  public long getHeapBytes() {
    return (Long.BYTES + 1L) * allRows.values().length
        + Arrays.stream(allRows.dictionary())
            .mapToLong(text -> STRING_OVERHEAD_BYTES + 2L * text.length())
            .sum();
  }
}
