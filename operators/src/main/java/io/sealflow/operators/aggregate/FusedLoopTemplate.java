package io.sealflow.operators.aggregate;

import io.sealflow.operators.state.Slots;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.util.List;

/**
 * The code of every {@link FusedLoop}. Only its copies, which have a shape as their class data, are
 * ever loaded.
 */
final class FusedLoopTemplate implements FusedLoop {
  private static final FusedLoop.Shape SHAPE = readShape();
  private static final boolean IS_RUNNING = SHAPE.isRunning();
  private static final RowUpdate FIRST = SHAPE.updates().get(0);
  private static final RowUpdate SECOND = SHAPE.updates().get(1);
  private static final RowUpdate THIRD = SHAPE.updates().get(2);
  private static final RowUpdate FOURTH = SHAPE.updates().get(3);

  private static FusedLoop.Shape readShape() {
    try {
      return MethodHandles.classData(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, FusedLoop.Shape.class);
    } catch (IllegalAccessException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Override
  public void addRows(Slots slots, List<FusedLoop.Operand> operands) {
    FusedLoop.Operand first = operands.get(0);
    FusedLoop.Operand second = operands.get(1);
    FusedLoop.Operand third = operands.get(2);
    FusedLoop.Operand fourth = operands.get(3);
    for (int from = 0; from < slots.getCount(); from += Long.SIZE) {
      long firstMask = first.mask()[from / Long.SIZE];
      long secondMask = second.mask()[from / Long.SIZE];
      long thirdMask = third.mask()[from / Long.SIZE];
      long fourthMask = fourth.mask()[from / Long.SIZE];
      int to = Math.min(slots.getCount(), from + Long.SIZE);
      for (int row = from; row < to; row++) {
        long[] words = slots.getWords(row);
        int offset = slots.getOffset(row);
        FIRST.addRow(slots, row, words, offset, first.values(), -((firstMask >>> row) & 1));
        SECOND.addRow(slots, row, words, offset, second.values(), -((secondMask >>> row) & 1));
        THIRD.addRow(slots, row, words, offset, third.values(), -((thirdMask >>> row) & 1));
        FOURTH.addRow(slots, row, words, offset, fourth.values(), -((fourthMask >>> row) & 1));
        if (IS_RUNNING) {
          FIRST.writeValue(slots, row, words, offset, first.running().getValues(), first.running());
          SECOND.writeValue(
              slots, row, words, offset, second.running().getValues(), second.running());
          THIRD.writeValue(slots, row, words, offset, third.running().getValues(), third.running());
          FOURTH.writeValue(
              slots, row, words, offset, fourth.running().getValues(), fourth.running());
        }
      }
    }
  }
}
