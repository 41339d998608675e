package io.sealflow.operators;

import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A filter, map, lookup or union, or the derived fields of a source. Not thread-safe. */
public interface StatelessOperator {
  /** Returns false only if no row can fail. */
  boolean canFail();

  /**
   * Returns the columns of {@code input} that are needed to select the rows, to detect failures and
   * to compute {@code outputColumns}.
   */
  BitSet getRequiredColumns(int input, BitSet outputColumns);

  /**
   * Returns the output rows, in input order and at most one for each input row. Failed rows are
   * reported before the call returns. An output column is absent if its input columns are.
   */
  Result apply(int input, Rows rows, ErrorSink errors);

  /**
   * The output of {@link #apply}.
   *
   * @param inputRows the index in the input of each output row; null if no row was dropped. The
   *     array may be longer than the row count.
   * @param failedRows the index in the input of each row that was reported to the error sink
   */
  record Result(Rows rows, int @Nullable [] inputRows, int[] failedRows) {
    /** Returns the result of an operator that dropped no row. */
    public static Result of(Rows rows) {
      return new Result(rows, null, new int[0]);
    }
  }
}
