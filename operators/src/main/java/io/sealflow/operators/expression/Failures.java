package io.sealflow.operators.expression;

import io.sealflow.operators.row.ErrorCode;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The first failure of each row of a batch. Allocates nothing until a row fails. */
public final class Failures {
  private final int rowCount;
  private @Nullable ErrorCode @Nullable [] codes;

  public Failures(int rowCount) {
    this.rowCount = rowCount;
  }

  public boolean isEmpty() {
    return codes == null;
  }

  public @Nullable ErrorCode getCode(int row) {
    return codes == null ? null : codes[row];
  }

  /** Records {@code code} unless it is null or {@code row} has already failed. */
  public void add(int row, @Nullable ErrorCode code) {
    if (code == null) {
      return;
    }
    if (codes == null) {
      codes = new ErrorCode[rowCount];
    }
    if (codes[row] == null) {
      codes[row] = code;
    }
  }

  public void addAll(Failures other) {
    for (int row = 0; !other.isEmpty() && row < rowCount; row++) {
      add(row, other.getCode(row));
    }
  }

  /** Adds the failures of the rows in the bitmap {@code evaluatedRows}. */
  public void addMasked(Failures other, long[] evaluatedRows) {
    for (int row = 0; !other.isEmpty() && row < rowCount; row++) {
      if (Bitmaps.isSet(evaluatedRows, row)) {
        add(row, other.getCode(row));
      }
    }
  }

  /** Returns the failures of the rows {@code from} to {@code to - 1}. */
  public Failures slice(int from, int to) {
    Failures sliced = new Failures(to - from);
    for (int row = from; !isEmpty() && row < to; row++) {
      sliced.add(row - from, getCode(row));
    }
    return sliced;
  }

  /** Adds the failures of a selection whose row {@code i} is {@code indexes[i]}, or i if null. */
  public void addSelected(Failures other, int @Nullable [] indexes) {
    for (int row = 0; !other.isEmpty() && row < other.rowCount; row++) {
      add(indexes == null ? row : indexes[row], other.getCode(row));
    }
  }

  public int[] getFailedRows() {
    return isEmpty()
        ? new int[0]
        : IntStream.range(0, rowCount).filter(row -> getCode(row) != null).toArray();
  }

  /** Returns the bitmap {@code rows} without the failed rows. */
  public long[] removeFailedRows(long[] rows) {
    if (isEmpty()) {
      return rows;
    }
    long[] remaining = rows.clone();
    for (int row : getFailedRows()) {
      Bitmaps.clearBit(remaining, row);
    }
    return remaining;
  }

  public int[] getSuccessfulRows() {
    return Bitmaps.toIndexes(removeFailedRows(Bitmaps.createFull(rowCount)), rowCount);
  }
}
