package io.sealflow.protocol.seal;

import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/**
 * Combines two maps key by key. It skips a block that lies within one interval of the other map, or
 * that both maps share, so a small change of a large map costs little more than its size.
 */
final class SealMapMerge {
  private final IntervalCursor left;
  private final IntervalCursor right;
  private final LongBinaryOperator function;
  private final SealMapBuilder builder = new SealMapBuilder();

  private SealMapMerge(SealMap left, SealMap right, LongBinaryOperator function) {
    this.left = new IntervalCursor(left);
    this.right = new IntervalCursor(right);
    this.function = function;
  }

  static SealMap combine(SealMap left, SealMap right, LongBinaryOperator function) {
    return new SealMapMerge(left, right, function).mergeIntervals();
  }

  private SealMap mergeIntervals() {
    while (!left.isAtEnd() || !right.isAtEnd()) {
      if (!skipBlock()) {
        int order = left.compareStart(right);
        IntervalCursor first = order <= 0 ? left : right;
        long head = first.getHead();
        byte[] tail = first.getTail();
        first.advance();
        if (order == 0) {
          right.advance();
        }
        builder.addInterval(
            head, tail, function.applyAsLong(left.getPreviousTime(), right.getPreviousTime()));
      }
    }
    return builder.build();
  }

  private boolean skipBlock() {
    if (left.isBlockBefore(right)) {
      long rightTime = right.getPreviousTime();
      addBlock(left, time -> function.applyAsLong(time, rightTime));
    } else if (right.isBlockBefore(left)) {
      long leftTime = left.getPreviousTime();
      addBlock(right, time -> function.applyAsLong(leftTime, time));
    } else if (left.isAtBlockStart()
        && right.isAtBlockStart()
        && left.getBlock() == right.getBlock()) {
      addBlock(left, time -> function.applyAsLong(time, time));
      right.skipBlock();
    } else {
      return false;
    }
    return true;
  }

  private void addBlock(IntervalCursor cursor, LongUnaryOperator mapping) {
    IntervalBlock block = cursor.getBlock();
    cursor.skipBlock();
    long firstTime = mapping.applyAsLong(block.times[0]);
    boolean isUnchanged = true;
    boolean isConstant = true;
    // Adjacent times differ, so the first two intervals of a binary block have all its times.
    int checkedCount = block.isBinary ? Math.min(2, block.size()) : block.size();
    for (int index = 0; index < checkedCount; index++) {
      long time = mapping.applyAsLong(block.times[index]);
      isUnchanged &= time == block.times[index];
      isConstant &= time == firstTime;
    }
    if (isUnchanged) {
      builder.addBlock(block);
      return;
    }
    for (int index = 0; index < (isConstant ? 1 : block.size()); index++) {
      builder.addInterval(
          block.heads[index], block.getTail(index), mapping.applyAsLong(block.times[index]));
    }
  }
}
