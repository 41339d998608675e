package io.sealflow.operators.state;

import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.PartitionSelector.Match;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;

/**
 * Bounds of the values of the window fields in one {@link WindowTable}. Each batch has one row.
 *
 * @param first the least values in canonical order
 * @param last the greatest values in canonical order
 * @param minimums the least value of each field
 * @param maximums the greatest value of each field
 */
record WindowRange(Batch first, Batch last, Batch minimums, Batch maximums) {
  static WindowRange of(Batch values) {
    return new WindowRange(values, values, values, values);
  }

  boolean isSingleWindow() {
    return CanonicalOrder.compareFirstRows(first, last) == 0;
  }

  boolean containsValues(Batch values) {
    return containsRow(values, 0);
  }

  boolean containsRow(Batch values, int row) {
    return CanonicalOrder.compareRows(first, 0, values, row) <= 0
        && CanonicalOrder.compareRows(values, row, last, 0) <= 0;
  }

  WindowRange includeValues(Batch values) {
    return new WindowRange(
        CanonicalOrder.compareFirstRows(values, first) < 0 ? values : first,
        CanonicalOrder.compareFirstRows(values, last) > 0 ? values : last,
        extendBounds(minimums, values, -1),
        extendBounds(maximums, values, 1));
  }

  private static Batch extendBounds(Batch bounds, Batch values, int sign) {
    Column[] columns = new Column[bounds.columns().size()];
    for (int index = 0; index < columns.length; index++) {
      int order =
          CanonicalOrder.compareCells(values.getColumn(index), 0, bounds.getColumn(index), 0);
      columns[index] = (sign * order > 0 ? values : bounds).getColumn(index);
    }
    return Batch.of(1, columns);
  }

  /** Returns the greatest difference between the bounds of one field. */
  double computeSpan() {
    double span = 0;
    for (int index = 0; index < minimums.columns().size(); index++) {
      double minimum = (double) minimums.getColumn(index).values()[0];
      span = Math.max(span, Math.abs((double) maximums.getColumn(index).values()[0] - minimum));
    }
    return span;
  }

  /** For several windows, {@code selector} must match a lesser value at least as completely. */
  Match matchSelector(PartitionSelector selector) {
    Match match = selector.matchWindow(minimums);
    return match != Match.ALL || isSingleWindow() || selector.matchWindow(maximums) == Match.ALL
        ? match
        : Match.SOME;
  }
}
