package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.operators.guard.CodecGuard;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap of the objects in a {@link SlotStore}. An object of an unknown class is
 * opaque: a component may change it in place, so all count as the mean of a continuous sample of
 * their encodings. The large ones of custom components add their own size; see {@link
 * LargeObjects}.
 */
final class ObjectSizes {
  static final long OPAQUE = -1;
  static final int HEAP_BYTES_PER_ENCODED_BYTE = 2;

  private static final int HEADER_BYTES = 16;
  private static final int STRING_HEADER_BYTES = 40;
  private static final int OPAQUE_HEADER_BYTES = 64;
  private static final int MAX_SAMPLE_COUNT = 256;

  /** These samples need no credit, because a few large objects can fill the heap. */
  private static final long MIN_SAMPLE_COUNT = 4;

  // Each probed row pays for some encoded bytes, so sampling has a bounded cost for each row.
  private static final int CREDIT_BYTES_PER_ROW = 4;
  private static final int FIXED_SAMPLE_COST_BYTES = 256;

  private static final class DiscardingOutput extends OutputStream {
    private int blockBytes;

    @Override
    public void write(int value) {
      addBytes(1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      addBytes(length);
    }

    private void addBytes(int byteCount) {
      blockBytes += byteCount;
      if (blockBytes >= CodecGuard.BLOCK_BYTES) {
        CodecGuard.endBlock(blockBytes);
        blockBytes = 0;
      }
    }
  }

  private final List<Codec<Object>> codecs;
  private final SplittableRandom random = new SplittableRandom(0);
  private long creditBytes;
  private int sampleCount;
  private double meanEncodedBytes;

  ObjectSizes(List<Codec<Object>> codecs) {
    this.codecs = codecs;
  }

  /** Returns {@link #OPAQUE} for an object of an unknown class. */
  static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case RowList rows -> rows.estimateBytes();
      case String text -> estimateBytes(text);
      case byte[] bytes -> HEADER_BYTES + (long) bytes.length;
      case long[] words -> HEADER_BYTES + (long) Long.BYTES * words.length;
      case Long _ -> HEADER_BYTES;
      default -> OPAQUE;
    };
  }

  /** The middle character stands for all in deciding whether each takes one byte or two. */
  static long estimateBytes(String text) {
    boolean isWide = !text.isEmpty() && text.charAt(text.length() / 2) > 0xFF;
    return STRING_HEADER_BYTES + (isWide ? 2L : 1L) * text.length();
  }

  long getMeanOpaqueBytes() {
    return OPAQUE_HEADER_BYTES + (long) (HEAP_BYTES_PER_ENCODED_BYTE * meanEncodedBytes);
  }

  long estimateObjectBytes(SlotStore store, int slot) {
    long byteCount = 0;
    for (int index = 0; index < store.format.objectCount(); index++) {
      long valueBytes = estimateBytes(store.getObject(slot, index));
      byteCount +=
          valueBytes == OPAQUE
              ? getMeanOpaqueBytes() + store.largeObjects.getHeapBytes(slot, index)
              : valueBytes;
    }
    return byteCount;
  }

  /** Encodes the opaque objects of as many random slots as {@code rowCount} probed rows pay for. */
  void sampleObjects(SlotStore store, int rowCount) {
    creditBytes += (long) CREDIT_BYTES_PER_ROW * rowCount;
    if (sampleCount < MIN_SAMPLE_COUNT) {
      creditBytes = Math.max(creditBytes, MIN_SAMPLE_COUNT * FIXED_SAMPLE_COST_BYTES);
    }
    for (; creditBytes > 0; creditBytes -= FIXED_SAMPLE_COST_BYTES) {
      int page = random.nextInt(store.getSlotNumberLimit() >>> store.pageShift);
      int slot =
          (page << store.pageShift) + random.nextInt(Math.max(1, store.getPageSlotCount(page)));
      for (int index = 0; index < codecs.size(); index++) {
        Object value = store.getObject(slot, index);
        if (value != null
            && estimateBytes(value) == OPAQUE
            && store.largeObjects.getHeapBytes(slot, index) == 0) {
          int encodedBytes = measureEncoding(index, value);
          sampleCount = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
          meanEncodedBytes += (encodedBytes - meanEncodedBytes) / sampleCount;
          creditBytes -= encodedBytes;
        }
      }
    }
  }

  int measureEncoding(int index, Object value) {
    DataOutputStream output = new DataOutputStream(new DiscardingOutput());
    try {
      codecs.get(index).write(value, output);
    } catch (IOException | RuntimeException _) {
      // The next checkpoint reports the failure, if the object is still in the state.
    }
    return output.size();
  }
}
