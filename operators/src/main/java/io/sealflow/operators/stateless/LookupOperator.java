package io.sealflow.operators.stateless;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.table.TableColumn;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The built-in {@code lookup}. Keys are matched only if a column of the table is read. */
public final class LookupOperator implements StatelessOperator {
  private final int inputColumnCount;
  private final int[] keyColumns;
  private final BitSet keyColumnSet = new BitSet();

  /** The positions in the key of the timestamps that are compared in milliseconds. */
  private final int[] millisecondKeys;

  private final LookupIndex index;

  private final List<TableColumn> valueColumns = new ArrayList<>();

  public LookupOperator(Component.Lookup component) {
    Schema input = component.getInputs().getFirst().schema();
    inputColumnCount = input.size();
    keyColumns = component.on().stream().mapToInt(input::requireIndex).toArray();
    Arrays.stream(keyColumns).forEach(keyColumnSet::set);
    Schema schema = component.table().schema();
    millisecondKeys =
        component.on().stream()
            .filter(
                name -> schema.getField(schema.requireIndex(name)).type() == FieldType.TIMESTAMP)
            .mapToInt(component.on()::indexOf)
            .toArray();
    index = new LookupIndex(component.table(), component.on());
    for (int column = 0; column < schema.size(); column++) {
      if (!component.on().contains(schema.getField(column).name())) {
        valueColumns.add(component.table().columns().get(column));
      }
    }
  }

  @Override
  public boolean canFail() {
    return false;
  }

  @Override
  public BitSet getRequiredColumns(int input, BitSet outputColumns) {
    BitSet columns = outputColumns.get(0, inputColumnCount);
    if (outputColumns.length() > inputColumnCount) {
      columns.or(keyColumnSet);
    }
    return columns;
  }

  @Override
  public Result apply(int input, Rows rows, ErrorSink errors) {
    Rows keys = rows.project(keyColumns);
    for (int key : millisecondKeys) {
      keys = keys.roundToMillis(key);
    }
    Matches matches = new Matches(keys);
    Rows output = rows;
    for (TableColumn column : valueColumns) {
      output =
          output.appendColumn(rows.hasColumns(keyColumnSet) ? () -> matches.gather(column) : null);
    }
    return Result.of(output);
  }

  /** The table row of each input row, computed on first use. */
  private final class Matches {
    private final Rows keys;
    private int @Nullable [] tableRows;
    private boolean hasMissingRow;

    Matches(Rows keys) {
      this.keys = keys;
    }

    Column gather(TableColumn column) {
      if (tableRows == null) {
        tableRows = index.findRows(keys.toBatch(), keys.getArena());
        hasMissingRow = index.hasMissingRow(tableRows, keys.getRowCount());
      }
      return column.gather(tableRows, keys.getRowCount(), hasMissingRow, keys.getArena());
    }
  }
}
