package io.sealflow.operators;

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
import java.util.List;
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

  public EarlierTable(LookupTable table) {
    BatchBuilder rows = new BatchBuilder(table.schema());
    table.rows().forEach(rows::addRow);
    encodedRows = BatchCodec.encode(rows.build());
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
