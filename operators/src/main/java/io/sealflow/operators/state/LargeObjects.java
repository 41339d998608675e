package io.sealflow.operators.state;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of the large objects of custom components in a {@link SlotStore}. No sample finds a few
 * of those among many small ones. An object grows by at most what its callbacks allocate, so it is
 * measured again once they have allocated as much as its encoding has.
 */
final class LargeObjects {
  static final int MIN_BYTES = 2 << 10;

  private static final class Size {
    long encodedBytes;

    /** Since the measurement. */
    long allocatedBytes;
  }

  private final SlotStore store;

  /** By page and by {@link #getPosition}. */
  private final Map<Integer, Map<Integer, Size>> sizes = new HashMap<>();

  LargeObjects(SlotStore store) {
    this.store = store;
  }

  /** Returns 0 unless the object {@code index} of {@code slot} is known to be large. */
  long getHeapBytes(int slot, int index) {
    Size size = findSize(slot, index);
    return size == null ? 0 : ObjectSizes.HEAP_BYTES_PER_ENCODED_BYTE * size.encodedBytes;
  }

  void recordSize(int slot, int index, long encodedBytes) {
    removeSize(slot, index);
    if (encodedBytes >= MIN_BYTES && isOpaque(store.getObject(slot, index))) {
      Size size = new Size();
      size.encodedBytes = encodedBytes;
      int page = slot >>> store.pageShift;
      sizes.computeIfAbsent(page, _ -> new HashMap<>()).put(getPosition(slot, index), size);
      store.addObjectBytes(page, getHeapBytes(slot, index));
    }
  }

  void recordAllocation(int slot, int index, long allocatedBytes) {
    Size size = findSize(slot, index);
    if (size != null) {
      size.allocatedBytes += allocatedBytes;
    }
    if (size == null ? allocatedBytes >= MIN_BYTES : size.allocatedBytes >= size.encodedBytes) {
      measureObject(slot, index);
    }
  }

  void measureSlots(Slots slots) {
    for (int row = 0; row < slots.getCount(); row++) {
      for (int index = 0; index < store.format.firstKeyObject(); index++) {
        measureObject(slots.slots[row], index);
      }
    }
  }

  private void measureObject(int slot, int index) {
    Object value = store.getObject(slot, index);
    if (value != null && isOpaque(value)) {
      recordSize(slot, index, store.objectSizes.measureEncoding(index, value));
    }
  }

  /** A new opaque {@code value} keeps the size of the previous one, whose parts it may have. */
  void onReplacement(int slot, int index, @Nullable Object value) {
    if (!sizes.isEmpty() && !isOpaque(value)) {
      removeSize(slot, index);
    }
  }

  void copySize(int sourceSlot, int targetSlot, int index) {
    Size size = findSize(sourceSlot, index);
    recordSize(targetSlot, index, size == null ? 0 : size.encodedBytes);
    Size copy = findSize(targetSlot, index);
    if (size != null && copy != null) {
      copy.allocatedBytes = size.allocatedBytes;
    }
  }

  /** The store subtracts the page's bytes itself. */
  void freePage(int page) {
    sizes.remove(page);
  }

  private void removeSize(int slot, int index) {
    long heapBytes = getHeapBytes(slot, index);
    if (heapBytes > 0) {
      int page = slot >>> store.pageShift;
      store.addObjectBytes(page, -heapBytes);
      sizes.computeIfPresent(
          page,
          (_, pageSizes) -> {
            pageSizes.remove(getPosition(slot, index));
            return pageSizes.isEmpty() ? null : pageSizes;
          });
    }
  }

  private @Nullable Size findSize(int slot, int index) {
    Map<Integer, Size> pageSizes = sizes.isEmpty() ? null : sizes.get(slot >>> store.pageShift);
    return pageSizes == null ? null : pageSizes.get(getPosition(slot, index));
  }

  private int getPosition(int slot, int index) {
    return (slot & store.slotMask) * store.format.objectCount() + index;
  }

  private static boolean isOpaque(@Nullable Object value) {
    return ObjectSizes.estimateBytes(value) == ObjectSizes.OPAQUE;
  }
}
