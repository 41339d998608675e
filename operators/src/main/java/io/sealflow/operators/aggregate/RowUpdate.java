package io.sealflow.operators.aggregate;

import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;

/**
 * A change of a partition's words by one row, which {@link FusedLoop} combines with others.
 * Implementations are records, so that the compiler treats their positions as constants there, and
 * equal ones share a compiled loop.
 */
interface RowUpdate {
  RowUpdate NONE = new SetFlag(new StateLayout.Flag(0, 0));

  /**
   * Applies {@code row}, whose partition is at {@code offset} in {@code words}.
   *
   * @param selector -1 if the row is included, and otherwise 0
   */
  void addRow(Slots slots, int row, long[] words, int offset, long[] values, long selector);

  /**
   * Writes the aggregate's current value for {@code row}. {@code results} are the values of {@code
   * builder}.
   */
  void writeValue(
      Slots slots, int row, long[] words, int offset, long[] results, VectorBuilder builder);

  /** Sets a flag for every row. */
  record SetFlag(StateLayout.Flag flag) implements RowUpdate {
    @Override
    public void addRow(
        Slots slots, int row, long[] words, int offset, long[] values, long selector) {
      if (flag.mask() != 0) {
        words[offset + flag.word()] |= flag.mask();
      }
    }

    @Override
    public void writeValue(
        Slots slots, int row, long[] words, int offset, long[] results, VectorBuilder builder) {}
  }
}
