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
  private final SealMap rightMap;
  private final LongBinaryOperator function;
  private final SealMapBuilder builder = new SealMapBuilder();

  private SealMapMerge(SealMap left, SealMap right, LongBinaryOperator function) {
    this.left = new IntervalCursor(left);
    this.right = new IntervalCursor(right);
    rightMap = right;
    this.function = function;
  }

  /** Requires that {@code function} is monotone in its second argument. */
  static SealMap combine(SealMap left, SealMap right, LongBinaryOperator function) {
    return new SealMapMerge(left, right, function).mergeIntervals();
  }

  private SealMap mergeIntervals() {
    while (!left.isAtEnd() || !right.isAtEnd()) {
      if (!skipBlock()) {
        int order = left.compareStart(right);
        IntervalCursor first = order <= 0 ? left : right;
        IntervalBlock block = first.getBlock();
        int index = first.getIndex();
        first.advance();
        if (order == 0) {
          right.advance();
        }
        builder.addInterval(
            block, index, function.applyAsLong(left.getPreviousTime(), right.getPreviousTime()));
      }
    }
    return builder.build();
  }

  @SuppressWarnings("ReferenceEquality") // Only shared blocks are cheap to recognize.
  private boolean skipBlock() {
    if (left.isBlockBefore(right)) {
      long rightTime = right.getPreviousTime();
      addBlock(left, time -> function.applyAsLong(time, rightTime));
    } else if (right.isBlockBefore(left)) {
      long leftTime = left.getPreviousTime();
      if (function.applyAsLong(leftTime, rightMap.getMinTime())
          == function.applyAsLong(leftTime, rightMap.getMaxTime())) {
        builder.addInterval(
            right.getBlock(), 0, function.applyAsLong(leftTime, rightMap.getMinTime()));
        right.seekPast(left);
      } else {
        addBlock(right, time -> function.applyAsLong(leftTime, time));
      }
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
    long firstTime = mapping.applyAsLong(block.getTime(0));
    boolean isUnchanged = true;
    boolean isConstant = true;
    for (int index = 0; index < block.getTimeCount(); index++) {
      long time = mapping.applyAsLong(block.getTime(index));
      isUnchanged &= time == block.getTime(index);
      isConstant &= time == firstTime;
    }
    if (isUnchanged) {
      builder.addBlock(block);
      return;
    }
    for (int index = 0; index < (isConstant ? 1 : block.size()); index++) {
      builder.addInterval(block, index, mapping.applyAsLong(block.getTime(index)));
    }
  }
}
