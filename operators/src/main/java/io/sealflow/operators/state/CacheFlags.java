package io.sealflow.operators.state;

import io.sealflow.operators.expression.Bitmaps;
import java.util.Arrays;

/**
 * For each slot of a table, how it relates to the disk and how recently it was used. A slot without
 * flags is dirty and has just been used. A table that has written nothing keeps no flags.
 */
final class CacheFlags {
  /** The disk has a version of the partition. */
  static final int STORED = 0x40;

  /** That version is current. */
  static final int CLEAN = 0x20;

  /** The slot has been added, and the access that caused this is yet to be recorded. */
  private static final int ADDED = 0x80;

  /**
   * The bits that count the rounds of the eviction's clock since the last access. With all set, the
   * next round evicts the partition. Its first access leaves them set, so that keys which are used
   * once do not displace the others.
   */
  private static final int IDLE_MASK = 0x18;

  private static final int IDLE_UNIT = 0x08;

  /** The bits that count the checkpoints since the last access, while the slot is dirty. */
  private static final int AGE_MASK = 0x07;

  /** The flags of a few dozen small windows are a fixed cost of a table, like its work arrays. */
  private static final int FIXED_BYTES = 48 << 10;

  /** The calls of {@link #countIdleRound}. */
  long visitCount;

  /** The slots that are {@link #CLEAN}. */
  long cleanCount;

  /** Whether a {@link TableSnapshot} has started, and no slot has been accessed since. */
  boolean matchesSnapshot;

  /** Consumes the loads that only fetch flags into the cache, so that the compiler keeps them. */
  int prefetchSink;

  private byte[] flags = {};

  /**
   * Whether a slot has a flag that an access resets. Most accesses read only this bitmap, which has
   * an eighth of the cache misses (journal/append-cost.md).
   */
  private long[] resettableBits = {};

  private int[] resetSlots = {};

  /** Returns the heap that has grown with the table. */
  int getByteCount() {
    return Math.max(0, flags.length + Long.BYTES * resettableBits.length - FIXED_BYTES);
  }

  /** Resets the flags of a slot that gets a new partition. */
  void markAdded(int slot) {
    if (flags.length > 0) {
      setFlags(slot, ADDED);
    }
  }

  /** Counts a round of the clock, and returns whether that round may evict {@code slot}. */
  boolean countIdleRound(int slot) {
    visitCount++;
    int oldFlags = getFlags(slot);
    if ((oldFlags & IDLE_MASK) == IDLE_MASK) {
      return true;
    }
    setFlags(slot, oldFlags + IDLE_UNIT);
    return false;
  }

  boolean hasFlag(int slot, int flag) {
    return (getFlags(slot) & flag) != 0;
  }

  /** As {@link SlotStore#findLiveSlots}, but omits the clean slots, and reads no page for them. */
  int findDirtySlots(SlotStore store, int page, int from, int to, int[] slots, int oldCount) {
    if (cleanCount == 0) {
      return store.findLiveSlots(page, from, to, 0, slots, oldCount);
    }
    int count = oldCount;
    int firstSlot = page << store.pageShift;
    int endSlot = firstSlot + Math.min(store.getPageSlotCount(page), to);
    for (int slot = firstSlot + from; slot < endSlot; slot++) {
      if (!hasFlag(slot, CLEAN) && store.isLive(slot)) {
        slots[count++] = slot;
      }
    }
    return count;
  }

  int getFlags(int slot) {
    return slot < flags.length ? flags[slot] : 0;
  }

  void setFlags(int slot, int newFlags) {
    if (slot >= flags.length) {
      if (newFlags == 0) {
        return;
      }
      flags = Arrays.copyOf(flags, slot + slot / 4 + 1);
      resettableBits = Arrays.copyOf(resettableBits, Math.ceilDiv(flags.length, Long.SIZE));
    }
    cleanCount += ((newFlags & CLEAN) - (flags[slot] & CLEAN)) / CLEAN;
    flags[slot] = (byte) newFlags;
    long bit = (newFlags & ~STORED) == 0 ? 0 : 1L << slot;
    resettableBits[slot >>> 6] = (resettableBits[slot >>> 6] & ~(1L << slot)) | bit;
  }

  void clearFlags(int fromSlot, int toSlot) {
    for (int slot = fromSlot; slot < Math.min(toSlot, flags.length); slot++) {
      setFlags(slot, 0);
    }
  }

  void addFlags(int slot, int addedFlags) {
    setFlags(slot, getFlags(slot) | addedFlags);
  }

  /** Counts a checkpoint, and returns how many have followed the last access to {@code slot}. */
  int incrementAge(int slot) {
    int age = Math.min(AGE_MASK, (getFlags(slot) & AGE_MASK) + 1);
    setFlags(slot, (getFlags(slot) & ~AGE_MASK) | age);
    return age;
  }

  /** Operators write to slots directly, so each access counts as a change. */
  void recordAccess(int[] slots, int count) {
    matchesSnapshot = false;
    if (flags.length == 0) {
      return;
    }
    if (resetSlots.length <= count) {
      resetSlots = new int[count + 1];
    }
    long[] bits = resettableBits;
    int[] selected = resetSlots;
    int resetCount = 0;
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      selected[resetCount] = slot;
      resetCount += slot >>> 6 < bits.length ? (int) Bitmaps.getBit(bits, slot) : 0;
    }
    int sum = 0;
    for (int index = 0; index < resetCount; index++) {
      sum += flags[selected[index]];
    }
    prefetchSink = sum;
    for (int index = 0; index < resetCount; index++) {
      int oldFlags = flags[selected[index]];
      // The sign extension of ADDED selects IDLE_MASK.
      setFlags(selected[index], (oldFlags & STORED) | ((oldFlags >> Byte.SIZE) & IDLE_MASK));
    }
  }
}
