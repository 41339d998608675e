package io.sealflow.protocol.seal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects intervals in ascending order of their start, from the least key, and merges equal
 * neighbors.
 */
final class SealMapBuilder {
  private static final int BLOCK_SIZE = 32;

  private final List<IntervalBlock> blocks = new ArrayList<>();

  // The intervals after the blocks. Tail i is a range of tailArrays[i].
  private long[] heads = new long[2];
  private long[] times = new long[2];
  private byte[][] tailArrays = new byte[2][];
  private int[] tailStarts = new int[2];
  private int[] tailEnds = new int[2];
  private int count;

  /** Adds an interval, or replaces the one that the last call added if that has the same start. */
  SealMapBuilder addInterval(long head, byte[] tail, long time) {
    return addInterval(head, tail, 0, tail.length, time);
  }

  /** Adds an interval with the start of one of {@code block}. */
  void addInterval(IntervalBlock block, int index, long time) {
    addInterval(
        block.heads[index],
        block.tailBytes,
        block.getTailStart(index),
        block.getTailEnd(index),
        time);
  }

  private SealMapBuilder addInterval(long head, byte[] tailArray, int start, int end, long time) {
    int last = count - 1;
    if (count > 0
        && heads[last] == head
        && Arrays.equals(
            tailArrays[last], tailStarts[last], tailEnds[last], tailArray, start, end)) {
      count--;
    }
    if (endsWith(time)) {
      return this;
    }
    if (count == 2 * BLOCK_SIZE) {
      finishBlock(BLOCK_SIZE);
    } else if (count == heads.length) {
      heads = Arrays.copyOf(heads, 2 * count);
      times = Arrays.copyOf(times, 2 * count);
      tailArrays = Arrays.copyOf(tailArrays, 2 * count);
      tailStarts = Arrays.copyOf(tailStarts, 2 * count);
      tailEnds = Arrays.copyOf(tailEnds, 2 * count);
    }
    heads[count] = head;
    tailArrays[count] = tailArray;
    tailStarts[count] = start;
    tailEnds[count] = end;
    times[count++] = time;
    return this;
  }

  /** Shares {@code block}, unless it merges with the intervals before it. */
  void addBlock(IntervalBlock block) {
    if (endsWith(block.getTime(0)) || (count > 0 && count + block.size() <= BLOCK_SIZE)) {
      for (int index = 0; index < block.size(); index++) {
        addInterval(block, index, block.getTime(index));
      }
    } else {
      finishBlock(count);
      blocks.add(block);
    }
  }

  SealMap build() {
    finishBlock(count);
    return new SealMap(blocks.toArray(new IntervalBlock[0]));
  }

  /**
   * Returns the intervals, at most twice {@link #BLOCK_SIZE}, as one block, and empties this
   * builder.
   */
  IntervalBlock removeOnlyBlock() {
    finishBlock(count);
    return blocks.remove(0);
  }

  private boolean endsWith(long time) {
    if (count > 0 || blocks.isEmpty()) {
      return count > 0 && times[count - 1] == time;
    }
    IntervalBlock last = blocks.get(blocks.size() - 1);
    return last.getTime(last.size() - 1) == time;
  }

  private void finishBlock(int size) {
    if (size == 0) {
      return;
    }
    int[] bounds = findTailBounds(size);
    byte[] tailBytes = bounds.length == 0 ? SealKey.NO_TAIL : new byte[bounds[2 * size - 1]];
    for (int index = 0; 2 * index < bounds.length; index++) {
      System.arraycopy(
          tailArrays[index], tailStarts[index], tailBytes, bounds[2 * index], getTailLength(index));
    }
    blocks.add(new IntervalBlock(Arrays.copyOf(heads, size), tailBytes, bounds, times));
    count -= size;
    System.arraycopy(heads, size, heads, 0, count);
    System.arraycopy(times, size, times, 0, count);
    System.arraycopy(tailArrays, size, tailArrays, 0, count);
    System.arraycopy(tailStarts, size, tailStarts, 0, count);
    System.arraycopy(tailEnds, size, tailEnds, 0, count);
  }

  /** The end of a single key's interval extends its start, so the two share their bytes. */
  private int[] findTailBounds(int size) {
    int[] bounds = IntervalBlock.NO_BOUNDS;
    int end = 0;
    for (int index = 0; index < size; index++) {
      if (bounds.length == 0 && getTailLength(index) > 0) {
        bounds = new int[2 * size];
      }
      if (bounds.length > 0) {
        bounds[2 * index] = extendsPreviousTail(index) ? bounds[2 * index - 2] : end;
        end = bounds[2 * index] + getTailLength(index);
        bounds[2 * index + 1] = end;
      }
    }
    return bounds;
  }

  private boolean extendsPreviousTail(int index) {
    return index > 0
        && getTailLength(index) == getTailLength(index - 1) + 1
        && Arrays.equals(
            tailArrays[index - 1],
            tailStarts[index - 1],
            tailEnds[index - 1],
            tailArrays[index],
            tailStarts[index],
            tailEnds[index] - 1);
  }

  private int getTailLength(int index) {
    return tailEnds[index] - tailStarts[index];
  }
}
