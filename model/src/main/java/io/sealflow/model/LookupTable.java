package io.sealflow.model;

import io.sealflow.api.Schema;
import io.sealflow.model.table.TableColumn;
import io.sealflow.model.table.TableColumnBuilder;
import io.sealflow.model.table.TableIndex;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a lookup's CSV file. Tables are equal if their file names, fields and rows are.
 *
 * @param file the value of {@code table}
 * @param schema the declared {@code fields}
 * @param columns in schema order
 * @param index of the key fields, which are unique and never null
 */
public record LookupTable(
    String file, Schema schema, int rowCount, List<TableColumn> columns, TableIndex index) {
  /** Returns a table without rows. */
  public static LookupTable createEmpty(Schema schema) {
    return new LookupTable(
        "",
        schema,
        0,
        schema.fields().stream()
            .map(field -> new TableColumnBuilder(field.type()).build())
            .toList(),
        new TableIndex(List.of(), 0));
  }

  /** Returns a view that creates each row, with its values in schema order, when it is read. */
  public List<List<@Nullable Object>> rows() {
    return new AbstractList<>() {
      @Override
      public List<@Nullable Object> get(int row) {
        Objects.checkIndex(row, rowCount);
        List<@Nullable Object> values = new ArrayList<>(columns.size());
        columns.forEach(column -> values.add(column.getObject(row)));
        return values;
      }

      @Override
      public int size() {
        return rowCount;
      }
    };
  }

  public long getHeapBytes() {
    return index.getHeapBytes() + columns.stream().mapToLong(TableColumn::getHeapBytes).sum();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LookupTable table
        && file.equals(table.file)
        && schema.equals(table.schema)
        && (columns.equals(table.columns) || rows().equals(table.rows()));
  }

  @Override
  public int hashCode() {
    return Objects.hash(file, schema, rowCount);
  }
}
