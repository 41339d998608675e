package io.sealflow.operators.collection;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An immutable page of a {@link PageTree}: entries in the unsigned order of their keys. Checkpoints
 * store these bytes.
 *
 * <pre>
 * page: (key value)... (keyEnd(4) valueEnd(4))... entryCount(4) level(1)
 * </pre>
 *
 * <p>A leaf has level 0. In other pages, a value is the number of a child, and a key is the child's
 * lower bound. The first child has no lower bound, so its key is ignored.
 */
record TreePage(byte[] bytes) {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int TRAILER_BYTES = Integer.BYTES + 1;
  private static final int OFFSET_BYTES_PER_ENTRY = 2 * Integer.BYTES;

  static TreePage createEmpty(int level) {
    return new TreePage(ByteBuffer.allocate(TRAILER_BYTES).putInt(0).put((byte) level).array());
  }

  int getLevel() {
    return bytes[bytes.length - 1];
  }

  int getEntryCount() {
    return readInt(bytes.length - TRAILER_BYTES);
  }

  byte[] getKey(int index) {
    return Arrays.copyOfRange(bytes, getOffset(2 * index), getOffset(2 * index + 1));
  }

  byte[] getValue(int index) {
    return Arrays.copyOfRange(bytes, getOffset(2 * index + 1), getOffset(2 * index + 2));
  }

  long getChildNumber(int index) {
    return ByteBuffer.wrap(bytes).getLong(getOffset(2 * index + 1));
  }

  /** Returns the index of {@code key}, or the complement of the index at which it would be. */
  int findKey(byte[] key) {
    int low = getLevel() == 0 ? 0 : 1;
    for (int high = getEntryCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(
              bytes, getOffset(2 * middle), getOffset(2 * middle + 1), key, 0, key.length);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** Returns the index of the child whose range includes {@code key}. */
  int findChild(byte[] key) {
    int index = findKey(key);
    return index >= 0 ? index : ~index - 1;
  }

  TreePage insertChild(int index, byte[] lowerBound, long childNumber) {
    return replaceEntries(
        index, index, lowerBound, ByteBuffer.allocate(Long.BYTES).putLong(childNumber).array());
  }

  /**
   * Returns a copy with {@code keysAndValues} instead of the entries from {@code from} to before
   * {@code to}.
   */
  TreePage replaceEntries(int from, int to, byte[]... keysAndValues) {
    int oldCount = getEntryCount();
    int newCount = oldCount - (to - from) + keysAndValues.length / 2;
    int start = getOffset(2 * from);
    int end = getOffset(2 * to);
    int dataEnd = getOffset(2 * oldCount);
    int addedBytes = start - end;
    for (byte[] part : keysAndValues) {
      addedBytes += part.length;
    }
    ByteBuffer page =
        ByteBuffer.allocate(
            dataEnd + addedBytes + newCount * OFFSET_BYTES_PER_ENTRY + TRAILER_BYTES);
    page.put(bytes, 0, start);
    for (byte[] part : keysAndValues) {
      page.put(part);
    }
    page.put(bytes, end, dataEnd - end + from * OFFSET_BYTES_PER_ENTRY);
    int partEnd = start;
    for (byte[] part : keysAndValues) {
      partEnd += part.length;
      page.putInt(partEnd);
    }
    for (int part = 2 * to; part < 2 * oldCount; part++) {
      page.putInt(readInt(dataEnd + part * Integer.BYTES) + addedBytes);
    }
    return new TreePage(page.putInt(newCount).put((byte) getLevel()).array());
  }

  /**
   * Returns the start of the key of entry {@code part / 2}, or of its value for an odd {@code
   * part}.
   */
  private int getOffset(int part) {
    int dataEnd = bytes.length - TRAILER_BYTES - getEntryCount() * OFFSET_BYTES_PER_ENTRY;
    return part == 0 ? 0 : readInt(dataEnd + (part - 1) * Integer.BYTES);
  }

  private int readInt(int position) {
    return (int) INTS.get(bytes, position);
  }
}
