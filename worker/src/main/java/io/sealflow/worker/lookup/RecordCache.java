package io.sealflow.worker.lookup;

import io.sealflow.protocol.lookup.TableCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The answers for recently requested keys, including absent ones, in one array that costs the
 * garbage collector nothing. A key has one slot, by its hash, and displaces whichever key is there.
 */
final class RecordCache {
  /** A key and a record that are longer together are not cached. */
  static final int SLOT_BYTES = 126;

  private byte[] slots = {};

  /** For each slot, the length of its key, or 0 if it is empty, and the length of its record. */
  private byte[] lengths = {};

  private int slotCount;

  RecordCache(long maxBytes) {
    resize(maxBytes);
  }

  /** Discards all records. */
  void resize(long maxBytes) {
    slotCount = Math.toIntExact(Math.max(1, maxBytes / (SLOT_BYTES + 2)));
    slots = new byte[slotCount * SLOT_BYTES];
    lengths = new byte[2 * slotCount];
  }

  long getSizeBytes() {
    return (long) slots.length + lengths.length;
  }

  /** Returns null unless the cache has {@code key}. */
  byte @Nullable [] findRecord(byte[] key) {
    int slot = getSlot(key);
    int keyEnd = slot * SLOT_BYTES + key.length;
    if (lengths[2 * slot] != key.length
        || !Arrays.equals(slots, slot * SLOT_BYTES, keyEnd, key, 0, key.length)) {
      return null;
    }
    int recordLength = lengths[2 * slot + 1];
    return recordLength == 0
        ? TableRows.ABSENT
        : Arrays.copyOfRange(slots, keyEnd, keyEnd + recordLength);
  }

  void putRecord(byte[] key, byte[] record) {
    if (key.length + record.length <= SLOT_BYTES) {
      int slot = getSlot(key);
      lengths[2 * slot] = (byte) key.length;
      lengths[2 * slot + 1] = (byte) record.length;
      System.arraycopy(key, 0, slots, slot * SLOT_BYTES, key.length);
      System.arraycopy(record, 0, slots, slot * SLOT_BYTES + key.length, record.length);
    }
  }

  void removeKey(byte[] key) {
    lengths[2 * getSlot(key)] = 0;
  }

  void clear() {
    Arrays.fill(lengths, (byte) 0);
  }

  private int getSlot(byte[] key) {
    return Integer.remainderUnsigned((int) (TableCodec.getHash(key) >>> Integer.SIZE), slotCount);
  }
}
