package io.sealflow.protocol.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Immutable rows in columnar form. Columns follow the order of the stream's schema. */
public record Batch(int rowCount, List<Column> columns) {
  public static Batch of(int rowCount, Column... columns) {
    return new Batch(rowCount, List.of(columns));
  }

  public Column getColumn(int index) {
    return columns.get(index);
  }

  /** Returns the rows {@code rows[from]} to {@code rows[to - 1]}. */
  public Batch gather(int[] rows, int from, int to) {
    List<Column> gathered = new ArrayList<>(columns.size());
    for (Column column : columns) {
      gathered.add(column.gather(rows, from, to));
    }
    return new Batch(to - from, gathered);
  }

  /** Returns the rows {@code from} to {@code to - 1}. */
  public Batch slice(int from, int to) {
    if (from == 0) {
      return new Batch(to, columns);
    }
    int[] rows = new int[to - from];
    Arrays.setAll(rows, index -> from + index);
    return gather(rows, 0, rows.length);
  }

  /** Returns the columns at {@code columnIndexes} without copying values. */
  public Batch project(int[] columnIndexes) {
    List<Column> projected = new ArrayList<>(columnIndexes.length);
    for (int columnIndex : columnIndexes) {
      projected.add(columns.get(columnIndex));
    }
    return new Batch(rowCount, projected);
  }

  /** Returns the values of {@code row} as by {@link Column#getObject}. */
  public List<@Nullable Object> getRow(int row) {
    List<@Nullable Object> values = new ArrayList<>(columns.size());
    for (Column column : columns) {
      values.add(column.getObject(row));
    }
    return values;
  }
}
