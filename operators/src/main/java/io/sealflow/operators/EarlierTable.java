package io.sealflow.operators;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.LookupTable;
import io.sealflow.model.table.TableColumn;
import io.sealflow.model.table.TableColumnBuilder;
import io.sealflow.model.table.TableIndex;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a lookup's earlier table, as a plan stores them. It has the lookup's fields and key.
 */
public final class EarlierTable {
  private final byte[] encodedRows;
  private transient @Nullable LookupTable decoded;

  /** For the JSON mapper, which then sets {@code encodedRows}. */
  EarlierTable() {
    encodedRows = new byte[0];
  }

  /**
   * Stores {@code earlier} with the fields of {@code lookup}, which has the same key. An added or
   * retyped field gets the values of the table of {@code lookup}.
   */
  public EarlierTable(LookupTable earlier, Component.Lookup lookup) {
    LookupTable current = lookup.table();
    List<Field> fields = current.schema().fields();
    List<Field> addedFields =
        fields.stream().filter(field -> !hasField(earlier.schema(), field)).toList();
    Map<List<Object>, @Nullable Object[]> rowsByKey = new LinkedHashMap<>();
    copyFields(
        earlier,
        fields.stream().filter(field -> !addedFields.contains(field)).toList(),
        lookup,
        rowsByKey);
    if (!addedFields.isEmpty()) {
      copyFields(
          current,
          fields.stream()
              .filter(field -> addedFields.contains(field) || lookup.on().contains(field.name()))
              .toList(),
          lookup,
          rowsByKey);
    }
    BatchBuilder rows =
        new BatchBuilder(
            new Schema(
                fields.stream()
                    .map(field -> Field.of(field.name(), field.type()).withOptional(true))
                    .toList()));
    rowsByKey.values().forEach(row -> rows.addRow(Arrays.asList(row)));
    encodedRows = BatchCodec.encode(rows.build());
  }

  private static boolean hasField(Schema schema, Field field) {
    int index = schema.indexOf(field.name());
    return index >= 0 && schema.getField(index).type() == field.type();
  }

  private static void copyFields(
      LookupTable table,
      List<Field> fields,
      Component.Lookup lookup,
      Map<List<Object>, @Nullable Object[]> rowsByKey) {
    Schema schema = lookup.table().schema();
    for (List<@Nullable Object> row : table.rows()) {
      List<Object> key =
          lookup.on().stream()
              .map(name -> Objects.requireNonNull(row.get(table.schema().requireIndex(name))))
              .toList();
      @Nullable Object[] values = rowsByKey.computeIfAbsent(key, _ -> new Object[schema.size()]);
      for (Field field : fields) {
        values[schema.requireIndex(field.name())] =
            row.get(table.schema().requireIndex(field.name()));
      }
    }
  }

  /** Returns the table, which is decoded once for all operators of {@code lookup}. */
  public synchronized LookupTable getTable(Component.Lookup lookup) {
    if (decoded == null) {
      Batch rows = BatchCodec.decode(encodedRows);
      var schema = lookup.table().schema();
      List<TableColumn> columns = new ArrayList<>();
      for (Column column : rows.columns()) {
        var builder = new TableColumnBuilder(column.type());
        for (int row = 0; row < rows.rowCount(); row++) {
          builder.addValue(column.getObject(row));
        }
        columns.add(builder.build());
      }
      List<TableColumn> keys =
          lookup.on().stream().map(schema::requireIndex).map(columns::get).toList();
      decoded =
          new LookupTable(
              "", schema, rows.rowCount(), columns, new TableIndex(keys, rows.rowCount()));
    }
    return decoded;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EarlierTable table && Arrays.equals(encodedRows, table.encodedRows);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encodedRows);
  }
}
