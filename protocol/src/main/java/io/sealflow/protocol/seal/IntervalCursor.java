package io.sealflow.protocol.seal;

/** Visits the intervals of a {@link SealMap} in ascending order. */
final class IntervalCursor {
  private final SealMap map;
  private final IntervalBlock[] blocks;
  private int blockIndex;
  private int index;

  IntervalCursor(SealMap map) {
    this.map = map;
    blocks = map.getBlocks();
  }

  boolean isAtEnd() {
    return blockIndex == blocks.length;
  }

  boolean isAtBlockStart() {
    return index == 0 && !isAtEnd();
  }

  IntervalBlock getBlock() {
    return blocks[blockIndex];
  }

  long getHead() {
    return getBlock().heads[index];
  }

  int getIndex() {
    return index;
  }

  SealKey getStart() {
    return getBlock().getStart(index);
  }

  long getTime() {
    return getBlock().getTime(index);
  }

  /** Returns the time of the interval before this one, or {@link SealMap#OPEN} at the first. */
  long getPreviousTime() {
    if (index > 0) {
      return getBlock().getTime(index - 1);
    }
    return blockIndex == 0
        ? SealMap.OPEN
        : blocks[blockIndex - 1].getTime(blocks[blockIndex - 1].size() - 1);
  }

  /** Compares the starts of the two intervals. The end is above every start. */
  int compareStart(IntervalCursor other) {
    return isAtEnd() || other.isAtEnd()
        ? Boolean.compare(isAtEnd(), other.isAtEnd())
        : getBlock().compareStart(index, other.getBlock(), other.index);
  }

  /**
   * Returns whether a block starts here, and all its intervals start before that of {@code other}.
   */
  boolean isBlockBefore(IntervalCursor other) {
    return isAtBlockStart()
        && (other.isAtEnd()
            || getBlock().compareStart(getBlock().size() - 1, other.getBlock(), other.index) < 0);
  }

  void advance() {
    if (++index == getBlock().size()) {
      skipBlock();
    }
  }

  void skipBlock() {
    blockIndex++;
    index = 0;
  }

  /** Moves to the first interval that starts after that of {@code other}. */
  void seekPast(IntervalCursor other) {
    if (other.isAtEnd()) {
      blockIndex = blocks.length;
      index = 0;
      return;
    }
    seekTo(other.getStart());
    advance();
  }

  /** Moves to the interval that holds {@code key}. */
  void seekTo(SealKey key) {
    blockIndex = map.findBlock(key.head(), key.tail());
    index = getBlock().findInterval(key.head(), key.tail());
  }
}
