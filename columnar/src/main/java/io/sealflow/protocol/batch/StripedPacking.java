package io.sealflow.protocol.batch;

/**
 * Packs values in lanes, so that the compiler vectorizes the loops. The values are divided into
 * stripes of {@code laneCount} consecutive values. A lane is a sequence of 64-bit words that holds
 * one value of each stripe, and the lanes' words are interleaved. All values of a stripe therefore
 * have the same shift, in consecutive words.
 */
final class StripedPacking {
  /** With fewer lanes, starting a vector loop for each stripe costs more than it saves. */
  private static final int MIN_LANE_COUNT = 40;

  /** By width: the fewest words in a lane that waste at most half a bit for each value. */
  private static final int[] WORD_COUNTS = new int[Long.SIZE + 1];

  private static final int[] STRIPE_COUNTS = new int[Long.SIZE + 1];

  static {
    for (int width = 1; width <= Long.SIZE; width++) {
      int wordCount = 1;
      while (2 * (wordCount * Long.SIZE % width) > wordCount * Long.SIZE / width) {
        wordCount++;
      }
      WORD_COUNTS[width] = wordCount;
      STRIPE_COUNTS[width] = wordCount * Long.SIZE / width;
    }
  }

  private StripedPacking() {}

  /** Returns the lane count for {@code count} values, or 0 if they are too few. */
  static int getLaneCount(int count, int width) {
    int stripeCount = STRIPE_COUNTS[width];
    return width == 0 || count < MIN_LANE_COUNT * stripeCount ? 0 : count / stripeCount;
  }

  static int getValueCount(int laneCount, int width) {
    return laneCount * STRIPE_COUNTS[width];
  }

  static int getByteCount(int laneCount, int width) {
    return laneCount * WORD_COUNTS[width] * Long.BYTES;
  }

  static void pack(
      long[] values, int laneCount, long base, int width, byte[] target, int position) {
    int stride = laneCount * Long.BYTES;
    for (int stripe = 0; stripe < STRIPE_COUNTS[width]; stripe++) {
      int words = position + stripe * width / Long.SIZE * stride;
      int shift = stripe * width % Long.SIZE;
      int from = stripe * laneCount;
      if (shift == 0) {
        setWords(values, from, laneCount, base, 0, target, words);
      } else {
        addToWords(values, from, laneCount, base, shift, target, words);
      }
      if (shift + width > Long.SIZE) {
        setWords(values, from, laneCount, base, Long.SIZE - shift, target, words + stride);
      }
    }
  }

  static void unpack(
      byte[] source, int position, long base, int width, long[] target, int from, int laneCount) {
    int stride = laneCount * Long.BYTES;
    long mask = -1L >>> -width;
    for (int stripe = 0; stripe < STRIPE_COUNTS[width]; stripe++) {
      int words = position + stripe * width / Long.SIZE * stride;
      int shift = stripe * width % Long.SIZE;
      int offset = from + stripe * laneCount;
      if (shift + width > Long.SIZE) {
        unpackSplitStripe(source, words, shift, mask, base, target, offset, laneCount);
      } else {
        unpackStripe(source, words, shift, mask, base, target, offset, laneCount);
      }
    }
  }

  private static void setWords(
      long[] values, int from, int laneCount, long base, int rightShift, byte[] target, int words) {
    for (int lane = 0; lane < laneCount; lane++) {
      long bits = (values[from + lane] - base) >>> rightShift;
      BitPacking.writeLong(target, words + lane * Long.BYTES, bits);
    }
  }

  private static void addToWords(
      long[] values, int from, int laneCount, long base, int leftShift, byte[] target, int words) {
    for (int lane = 0; lane < laneCount; lane++) {
      int position = words + lane * Long.BYTES;
      long bits = (values[from + lane] - base) << leftShift;
      BitPacking.writeLong(target, position, BitPacking.readLong(target, position) | bits);
    }
  }

  private static void unpackStripe(
      byte[] source,
      int words,
      int shift,
      long mask,
      long base,
      long[] target,
      int from,
      int count) {
    for (int lane = 0; lane < count; lane++) {
      long word = BitPacking.readLong(source, words + lane * Long.BYTES);
      target[from + lane] = base + ((word >>> shift) & mask);
    }
  }

  private static void unpackSplitStripe(
      byte[] source,
      int words,
      int shift,
      long mask,
      long base,
      long[] target,
      int from,
      int count) {
    int nextWords = words + count * Long.BYTES;
    int leftShift = Long.SIZE - shift;
    for (int lane = 0; lane < count; lane++) {
      long low = BitPacking.readLong(source, words + lane * Long.BYTES) >>> shift;
      long high = BitPacking.readLong(source, nextWords + lane * Long.BYTES) << leftShift;
      target[from + lane] = base + ((low | high) & mask);
    }
  }
}
