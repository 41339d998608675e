package io.sealflow.protocol.seal;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the large maps of a process share their equal parts, however they were computed or decoded.
 * Block boundaries depend on the keys, so maps that differ in a few keys differ in a few blocks.
 */
public final class SealMapInterner {
  private static final int MIN_INTERVAL_COUNT = 256;
  private static final int MIN_BLOCK_SIZE = 24;
  private static final int MAX_BLOCK_SIZE = 64;
  private static final Map<IntervalBlock, WeakReference<IntervalBlock>> BLOCKS =
      new WeakHashMap<>();

  private SealMapInterner() {}

  /** Returns an equal map. Blocks that {@code map} has from an interned one are not read again. */
  public static SealMap internMap(SealMap map) {
    if (map.getIntervalCount() < MIN_INTERVAL_COUNT) {
      return map;
    }

    IntervalBlock[] blocks = map.getBlocks();
    List<IntervalBlock> interned = new ArrayList<>(blocks.length);
    SealMapBuilder builder = new SealMapBuilder();
    int pendingCount = 0;
    for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
      IntervalBlock block = blocks[blockIndex];
      IntervalBlock next = blockIndex + 1 < blocks.length ? blocks[blockIndex + 1] : null;
      if (pendingCount == 0 && block.isInterned && isBoundary(block.size(), next, 0)) {
        interned.add(block);
        continue;
      }

      for (int index = 0; index < block.size(); index++) {
        builder.addInterval(block, index, block.getTime(index));
        pendingCount++;
        if (index + 1 < block.size()
            ? isBoundary(pendingCount, block, index + 1)
            : isBoundary(pendingCount, next, 0)) {
          interned.add(internBlock(builder.removeOnlyBlock()));
          pendingCount = 0;
        }
      }
    }

    return new SealMap(interned.toArray(new IntervalBlock[0]));
  }

  /**
   * Returns whether a block of {@code size} intervals ends before the interval {@code index} of
   * {@code next}.
   */
  private static boolean isBoundary(int size, @Nullable IntervalBlock next, int index) {
    return next == null
        || size >= MAX_BLOCK_SIZE
        || (size >= MIN_BLOCK_SIZE && next.hashStart(index) >>> 60 == 0);
  }

  private static synchronized IntervalBlock internBlock(IntervalBlock block) {
    WeakReference<IntervalBlock> reference = BLOCKS.get(block);
    IntervalBlock existing = reference == null ? null : reference.get();
    if (existing != null) {
      return existing;
    }

    block.isInterned = true;
    BLOCKS.put(block, new WeakReference<>(block));
    return block;
  }
}
