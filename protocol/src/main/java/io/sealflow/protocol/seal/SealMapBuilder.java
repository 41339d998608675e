package io.sealflow.protocol.seal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects intervals in ascending order of their start, from the least key, and merges equal
 * neighbors.
 */
final class SealMapBuilder {
  private static final int BLOCK_SIZE = 64;

  private final List<IntervalBlock> blocks = new ArrayList<>();

  // The intervals after the blocks.
  private long[] heads = new long[4];
  private long[] times = new long[4];
  private byte[][] tails = new byte[4][];
  private int count;

  /** Adds an interval, or replaces the one that the last call added if that has the same start. */
  SealMapBuilder addInterval(long head, byte[] tail, long time) {
    if (count > 0 && heads[count - 1] == head && Arrays.equals(tails[count - 1], tail)) {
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
      tails = Arrays.copyOf(tails, 2 * count);
    }
    heads[count] = head;
    tails[count] = tail;
    times[count++] = time;
    return this;
  }

  /** Shares {@code block}, unless it merges with the intervals before it. */
  void addBlock(IntervalBlock block) {
    if (endsWith(block.times[0]) || (count > 0 && count + block.size() <= BLOCK_SIZE)) {
      for (int index = 0; index < block.size(); index++) {
        addInterval(block.heads[index], block.getTail(index), block.times[index]);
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

  private boolean endsWith(long time) {
    if (count > 0 || blocks.isEmpty()) {
      return count > 0 && times[count - 1] == time;
    }
    IntervalBlock last = blocks.get(blocks.size() - 1);
    return last.times[last.size() - 1] == time;
  }

  private void finishBlock(int size) {
    if (size == 0) {
      return;
    }
    byte @Nullable [] @Nullable [] blockTails = null;
    for (int index = 0; index < size && blockTails == null; index++) {
      blockTails = tails[index].length > 0 ? Arrays.copyOf(tails, size) : null;
    }
    blocks.add(
        new IntervalBlock(Arrays.copyOf(heads, size), blockTails, Arrays.copyOf(times, size)));
    count -= size;
    System.arraycopy(heads, size, heads, 0, count);
    System.arraycopy(times, size, times, 0, count);
    System.arraycopy(tails, size, tails, 0, count);
  }
}
