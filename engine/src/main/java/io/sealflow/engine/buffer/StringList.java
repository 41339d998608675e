package io.sealflow.engine.buffer;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The strings of one lane, as UTF-8 in one array. Waiting String objects would be copied by the
 * garbage collector, and each would cost two cache misses when its lane is read.
 */
final class StringList {
  private byte[] bytes = {};
  private int byteCount;

  /** For each string, its offset in the high half and its length in the low half. */
  private long[] spans = {};

  private int size;

  long getMemoryBytes() {
    return bytes.length + (long) Long.BYTES * spans.length;
  }

  void addString(String string) {
    byte[] text = string.getBytes(StandardCharsets.UTF_8);
    if (size == spans.length) {
      spans = Arrays.copyOf(spans, 2 * size + 1);
    }
    if (text.length > bytes.length - byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(byteCount + text.length, 2 * bytes.length));
    }
    System.arraycopy(text, 0, bytes, byteCount, text.length);
    spans[size++] = createSpan(byteCount, text.length);
    byteCount += text.length;
  }

  String getString(int index) {
    return new String(bytes, getOffset(spans[index]), (int) spans[index], StandardCharsets.UTF_8);
  }

  /** As {@link LaneRows#retainRows}. */
  void retainStrings(int keptCount, int[] sources, int[] targets) {
    for (int index = 0; index < targets.length; index++) {
      spans[targets[index]] = spans[sources[index]];
    }
    if (keptCount < size) {
      size = keptCount;
      compactBytes();
    }
  }

  private void compactBytes() {
    int keptByteCount = 0;
    for (int index = 0; index < size; index++) {
      keptByteCount += (int) spans[index];
    }
    byte[] kept = new byte[keptByteCount];
    byteCount = 0;
    for (int index = 0; index < size; index++) {
      int length = (int) spans[index];
      System.arraycopy(bytes, getOffset(spans[index]), kept, byteCount, length);
      spans[index] = createSpan(byteCount, length);
      byteCount += length;
    }
    System.arraycopy(kept, 0, bytes, 0, byteCount);
  }

  private static long createSpan(int offset, int length) {
    return ((long) offset << Integer.SIZE) | length;
  }

  private static int getOffset(long span) {
    return (int) (span >>> Integer.SIZE);
  }
}
