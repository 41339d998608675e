package io.sealflow.operators.expression;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.stream.Stream;

/**
 * An order of rows. Ascending means nulls first, strings by UTF-8 bytes and float64 by IEEE total
 * order; descending is the exact reverse.
 */
public record RowOrder(List<Key> keys) {
  /**
   * A column to sort by.
   *
   * @param isRounded whether timestamps of one millisecond tie
   */
  public record Key(int column, boolean descending, @SinceRevision(4) boolean isRounded) {
    public Key(int column, boolean descending) {
      this(column, descending, false);
    }

    public Key withColumn(int newColumn) {
      return new Key(newColumn, descending, isRounded);
    }
  }

  /**
   * Returns the order within one input. Inputs are merged at their coarsest precision, but each
   * breaks the remaining ties by its exact times.
   */
  public RowOrder appendExactTimes() {
    return new RowOrder(
        Stream.concat(
                keys.stream(),
                keys.stream()
                    .filter(Key::isRounded)
                    .map(key -> new Key(key.column, key.descending)))
            .toList());
  }

  public int compare(Batch left, int leftRow, Batch right, int rightRow) {
    return compare(left, leftRow, this, right, rightRow);
  }

  /** Compares rows of different layouts; {@code rightOrder} has the same number of keys. */
  public int compare(Batch left, int leftRow, RowOrder rightOrder, Batch right, int rightRow) {
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      Column rightColumn = right.getColumn(rightOrder.keys.get(index).column());
      Column leftColumn = left.getColumn(key.column());
      int order =
          key.isRounded() && !leftColumn.isNull(leftRow) && !rightColumn.isNull(rightRow)
              ? Long.compare(leftColumn.getMillis(leftRow), rightColumn.getMillis(rightRow))
              : CanonicalOrder.compareCells(leftColumn, leftRow, rightColumn, rightRow);
      if (order != 0) {
        return key.descending() ? -order : order;
      }
    }
    return 0;
  }
}
