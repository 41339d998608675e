package io.sealflow.operators.state;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The strings in the keys of a {@link SlotStore}, as UTF-8. A stored String would cost two more
 * cache misses for each lookup, and the garbage collector would copy it. Each has one word at the
 * end of its slot, whose high byte tells where its bytes are:
 *
 * <pre>
 * 0 to 7    that many bytes, in the word itself
 * IN_PAGE   length(24 bits) offset(32 bits) in the byte array of the slot's page
 * IN_OBJECT a byte array that is an object of the slot
 * </pre>
 */
final class KeyStrings {
  private static final int TAG_SHIFT = Long.SIZE - Byte.SIZE;
  private static final long IN_PAGE = Long.BYTES;
  private static final long IN_OBJECT = IN_PAGE + 1;
  private static final int MAX_PAGE_STRING_BYTES = 256;
  private static final byte[] NO_BYTES = {};

  private final SlotStore store;
  private final int fieldCount;
  private byte[][] pageBytes = {NO_BYTES};
  private int[] usedCounts = {0};
  private long byteCount;

  KeyStrings(SlotStore store) {
    this.store = store;
    fieldCount = store.format.keyStringCount();
  }

  long getByteCount() {
    return byteCount;
  }

  int getByteCount(int page) {
    return pageBytes[page].length;
  }

  void setPageCapacity(int pageCount) {
    int oldCount = pageBytes.length;
    pageBytes = Arrays.copyOf(pageBytes, pageCount);
    Arrays.fill(pageBytes, oldCount, pageCount, NO_BYTES);
    usedCounts = Arrays.copyOf(usedCounts, pageCount);
  }

  void freePage(int page) {
    replaceBytes(page, NO_BYTES, 0);
  }

  /** Returns the sum of the first and the last stored byte, which loads them into the cache. */
  int loadString(int slot, int field) {
    long word = getWord(slot, field);
    byte[] bytes = pageBytes[slot >>> store.pageShift];
    return word >>> TAG_SHIFT == IN_PAGE
        ? bytes[(int) word] + bytes[(int) word + getLength(word) - 1]
        : 0;
  }

  boolean hasString(int slot, int field, byte[] text) {
    long word = getWord(slot, field);
    if (text.length < Long.BYTES) {
      return word == packShortString(text);
    }
    return word >>> TAG_SHIFT == IN_PAGE
        ? Arrays.equals(
            text,
            0,
            text.length,
            pageBytes[slot >>> store.pageShift],
            (int) word,
            (int) word + getLength(word))
        : store.getObject(slot, store.format.firstKeyObject() + field) instanceof byte[] stored
            && Arrays.equals(text, stored);
  }

  String getString(int slot, int field) {
    long word = getWord(slot, field);
    return word >>> TAG_SHIFT == IN_PAGE
        ? new String(
            pageBytes[slot >>> store.pageShift],
            (int) word,
            getLength(word),
            StandardCharsets.UTF_8)
        : new String(getBytes(slot, field), StandardCharsets.UTF_8);
  }

  /** Stores {@code text} in a slot whose word for {@code field} is 0. May retain the array. */
  void setString(int slot, int field, byte[] text) {
    long word;
    if (text.length < Long.BYTES) {
      word = packShortString(text);
    } else if (text.length <= MAX_PAGE_STRING_BYTES) {
      word = createPageWord(appendBytes(slot >>> store.pageShift, text), text.length);
    } else {
      store.setObject(slot, store.format.firstKeyObject() + field, text);
      word = IN_OBJECT << TAG_SHIFT;
    }
    store.getPage(slot)[getWordIndex(slot, field)] = word;
  }

  void copyStrings(int source, int target) {
    for (int field = 0; field < fieldCount; field++) {
      setString(target, field, getBytes(source, field));
    }
  }

  private byte[] getBytes(int slot, int field) {
    long word = getWord(slot, field);
    if (word >>> TAG_SHIFT == IN_PAGE) {
      return Arrays.copyOfRange(
          pageBytes[slot >>> store.pageShift], (int) word, (int) word + getLength(word));
    }
    if (store.getObject(slot, store.format.firstKeyObject() + field) instanceof byte[] stored) {
      return stored;
    }
    byte[] text = new byte[(int) (word >>> TAG_SHIFT)];
    for (int index = 0; index < text.length; index++) {
      text[index] = (byte) (word >>> (index * Byte.SIZE));
    }
    return text;
  }

  /** Returns the offset of the appended bytes. */
  private int appendBytes(int page, byte[] text) {
    if (usedCounts[page] + text.length > pageBytes[page].length) {
      compactPage(page, text.length);
    }
    int offset = usedCounts[page];
    System.arraycopy(text, 0, pageBytes[page], offset, text.length);
    usedCounts[page] += text.length;
    return offset;
  }

  /** Drops the bytes of removed keys, and makes room for a page of strings of the mean length. */
  private void compactPage(int page, int addedByteCount) {
    int firstSlot = page << store.pageShift;
    int endSlot = firstSlot + store.getPageSlotCount(page);
    int liveByteCount = addedByteCount;
    int stringCount = 1;
    for (int slot = firstSlot; slot < endSlot; slot++) {
      for (int field = 0; field < fieldCount; field++) {
        long word = getWord(slot, field);
        if (word >>> TAG_SHIFT == IN_PAGE) {
          liveByteCount += getLength(word);
          stringCount++;
        }
      }
    }
    int expectedByteCount = Math.ceilDiv(liveByteCount, stringCount) * (endSlot - firstSlot);
    // Evictions replace the strings of full pages, which then do not grow.
    int spareByteCount = store.evictedSlotCount > 0 ? liveByteCount / 4 : liveByteCount;
    byte[] bytes =
        new byte
            [Math.max(liveByteCount + spareByteCount, expectedByteCount + expectedByteCount / 8)];
    int usedCount = 0;
    for (int slot = firstSlot; stringCount > 1 && slot < endSlot; slot++) {
      for (int field = 0; field < fieldCount; field++) {
        long word = getWord(slot, field);
        if (word >>> TAG_SHIFT == IN_PAGE) {
          System.arraycopy(pageBytes[page], (int) word, bytes, usedCount, getLength(word));
          store.getPage(slot)[getWordIndex(slot, field)] =
              createPageWord(usedCount, getLength(word));
          usedCount += getLength(word);
        }
      }
    }
    replaceBytes(page, bytes, usedCount);
  }

  private void replaceBytes(int page, byte[] bytes, int usedCount) {
    byteCount += bytes.length - pageBytes[page].length;
    pageBytes[page] = bytes;
    usedCounts[page] = usedCount;
  }

  private long getWord(int slot, int field) {
    return store.getPage(slot)[getWordIndex(slot, field)];
  }

  private int getWordIndex(int slot, int field) {
    return store.getOffset(slot) + store.stride - fieldCount + field;
  }

  private static long createPageWord(int offset, int length) {
    return (IN_PAGE << TAG_SHIFT) | ((long) length << Integer.SIZE) | offset;
  }

  private static int getLength(long word) {
    return (int) ((word << Byte.SIZE) >>> (Integer.SIZE + Byte.SIZE));
  }

  private static long packShortString(byte[] text) {
    long word = (long) text.length << TAG_SHIFT;
    for (int index = 0; index < text.length; index++) {
      word |= (text[index] & 0xFFL) << (index * Byte.SIZE);
    }
    return word;
  }
}
