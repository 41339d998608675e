package io.sealflow.engine.buffer;

import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.expression.RadixSorter;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import java.util.ArrayList;
import java.util.List;

/** Concatenates and sorts ranges of rows, in arrays that it reuses and that fit the CPU cache. */
final class SliceSorter {
  private final List<long[]> columnValues = new ArrayList<>();

  /** Returns the rows of at least one range; valid until the next call. */
  SortedRows.Slice sort(List<Run.Range> ranges, RowOrder order) {
    int rowCount = ranges.stream().mapToInt(Run.Range::getRowCount).sum();
    List<Column> columns = new ArrayList<>();
    for (int column = 0; column < ranges.getFirst().batch().columns().size(); column++) {
      columns.add(concatenateColumn(ranges, column, rowCount));
    }
    Batch batch = new Batch(rowCount, columns);
    int[] rows = Batches.getRange(0, rowCount);
    return new SortedRows.Slice(batch, rows, RadixSorter.sortRows(batch, rows, order));
  }

  private Column concatenateColumn(List<Run.Range> ranges, int column, int rowCount) {
    if (column == columnValues.size()) {
      columnValues.add(new long[0]);
    }
    Column first = ranges.getFirst().batch().getColumn(column);
    if (!canCopyValues(ranges, column, first)) {
      ColumnBuilder builder = new ColumnBuilder(first.type());
      ranges.forEach(
          each -> builder.addRange(each.batch().getColumn(column), each.from(), each.to()));
      return builder.build();
    }
    if (columnValues.get(column).length < rowCount) {
      columnValues.set(column, new long[rowCount + rowCount / 4]);
    }
    long[] values = columnValues.get(column);
    int offset = 0;
    for (Run.Range range : ranges) {
      long[] source = range.batch().getColumn(column).values();
      System.arraycopy(source, range.from(), values, offset, range.getRowCount());
      offset += range.getRowCount();
    }
    return Column.of(first.type(), values);
  }

  private static boolean canCopyValues(List<Run.Range> ranges, int column, Column first) {
    return first.type() != FieldType.STRING
        && ranges.stream().allMatch(range -> range.batch().getColumn(column).nulls() == null);
  }
}
