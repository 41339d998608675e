package io.sealflow.operators.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The slots of integer keys that lie close together, as consecutive identifiers do, in an array
 * that the key's low bits index. A lookup needs no hash and has no collision. An entry is only a
 * candidate; the {@link KeyIndex} has all keys.
 */
final class DenseKeyCache {
  private static final int MAX_LENGTH = 1 << 21;
  private static final int MAX_LENGTH_PER_KEY = 64;

  /** Null while the keys are sparse. The length is a power of two. */
  private int @Nullable [] slots;

  private long minKey = Long.MAX_VALUE;
  private long maxKey = Long.MIN_VALUE;

  boolean isEnabled() {
    return slots != null;
  }

  long getByteCount() {
    return slots == null ? 0 : (long) Integer.BYTES * slots.length;
  }

  void includeKey(long key) {
    minKey = Math.min(minKey, key);
    maxKey = Math.max(maxKey, key);
  }

  /** Adapts the array to the range of all included keys, of which {@code keyCount} are live. */
  void resize(int keyCount) {
    long span = maxKey - minKey;
    if (keyCount == 0 || Long.compareUnsigned(span, MAX_LENGTH) >= 0) {
      slots = null;
    } else if (slots == null || span >= slots.length) {
      int length = Math.max(1, 2 * Integer.highestOneBit((int) span));
      slots = length <= (long) MAX_LENGTH_PER_KEY * keyCount ? new int[length] : null;
    }
  }

  void setSlot(long key, int slot) {
    if (slots != null) {
      slots[(int) key & (slots.length - 1)] = slot;
    }
  }

  void findCandidates(long[] keys, int count, int[] candidates) {
    int[] entries = Objects.requireNonNull(slots);
    for (int row = 0; row < count; row++) {
      candidates[row] = entries[(int) keys[row] & (entries.length - 1)];
    }
  }

  /**
   * Sets {@code differences} to 0 for the rows whose candidate is right, without reading its slot.
   * After {@link #resize}, no two keys of the range have the same entry.
   */
  void findMismatches(long[] keys, int count, int[] candidates, long[] differences) {
    long first = minKey;
    long outsideBits = -(long) Objects.requireNonNull(slots).length;
    for (int row = 0; row < count; row++) {
      differences[row] =
          ((keys[row] - first) & outsideBits) | ((candidates[row] - 1) >>> (Integer.SIZE - 1));
    }
  }
}
