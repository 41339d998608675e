package io.sealflow.operators.expression;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds a segment of code points, in which {@code _} matches any one, in O(n log m) time.
 *
 * <p>Each other code point of the segment gets a random weight. One convolution gives the weighted
 * sum of the text at every index, and only an index with the segment's own sum is compared. The
 * weights therefore affect the time, but never the result.
 */
final class WildcardSearch {
  /**
   * The prime 15 * 2^27 + 1. It exceeds every code point, and a product of residues fits a long.
   */
  private static final long MODULUS = 2_013_265_921;

  private static final BigInteger PRIMITIVE_ROOT = BigInteger.valueOf(31);

  /** Up to this length, a comparison at every index is faster than the convolution. */
  private static final int MAX_SHORT_LENGTH = 64;

  /** The longest transform that {@link #MODULUS} allows. */
  private static final int MAX_BLOCK_LENGTH = 1 << 27;

  private WildcardSearch() {}

  /** Returns the first index of {@code segment} within {@code fromIndex..toIndex}, or -1. */
  static int findIndex(int[] text, int fromIndex, int toIndex, int[] segment) {
    int lastIndex = toIndex - segment.length;
    if (Math.min(segment.length, lastIndex - fromIndex) > MAX_SHORT_LENGTH
        && segment.length <= MAX_BLOCK_LENGTH / 2) {
      return findByConvolution(text, fromIndex, toIndex, segment);
    }
    for (int index = fromIndex; index <= lastIndex; index++) {
      if (matchesAt(text, index, segment)) {
        return index;
      }
    }
    return -1;
  }

  static boolean matchesAt(int[] text, int index, int[] segment) {
    for (int offset = 0; offset < segment.length; offset++) {
      if (segment[offset] != '_' && segment[offset] != text[index + offset]) {
        return false;
      }
    }
    return true;
  }

  private static int findByConvolution(int[] text, int fromIndex, int toIndex, int[] segment) {
    int length = segment.length;
    int blockLength = Integer.highestOneBit(Math.min(2 * length, toIndex - fromIndex) - 1) << 1;
    int[] roots = computeRoots(blockLength);
    int[] weights = new int[blockLength];
    long segmentSum = 0;
    for (int offset = 0; offset < length; offset++) {
      if (segment[offset] != '_') {
        long weight = ThreadLocalRandom.current().nextLong(MODULUS);
        weights[length - 1 - offset] = (int) weight;
        segmentSum = (segmentSum + weight * segment[offset]) % MODULUS;
      }
    }
    transformValues(weights, roots);
    // A second transform is the inverse one, but negates the indexes and scales the values.
    long expectedSum = segmentSum * blockLength % MODULUS;
    for (int start = fromIndex; start + length <= toIndex; start += blockLength - length + 1) {
      int[] sums = Arrays.copyOfRange(text, start, start + blockLength);
      transformValues(sums, roots);
      Arrays.setAll(sums, index -> (int) ((long) sums[index] * weights[index] % MODULUS));
      transformValues(sums, roots);
      for (int end = length; end <= Math.min(blockLength, toIndex - start); end++) {
        int index = start + end - length;
        if (sums[blockLength - (end - 1)] == expectedSum && matchesAt(text, index, segment)) {
          return index;
        }
      }
    }
    return -1;
  }

  /** Returns the first {@code length / 2} powers of a root of unity of the order {@code length}. */
  private static int[] computeRoots(int length) {
    long root =
        PRIMITIVE_ROOT
            .modPow(BigInteger.valueOf((MODULUS - 1) / length), BigInteger.valueOf(MODULUS))
            .longValue();
    int[] roots = new int[length / 2];
    roots[0] = 1;
    for (int index = 1; index < roots.length; index++) {
      roots[index] = (int) (roots[index - 1] * root % MODULUS);
    }
    return roots;
  }

  /** The number-theoretic transform (Cooley and Tukey), in place. The length is a power of two. */
  private static void transformValues(int[] values, int[] roots) {
    int shift = Integer.numberOfLeadingZeros(values.length) + 1;
    for (int index = 0; index < values.length; index++) {
      int reversedIndex = Integer.reverse(index) >>> shift;
      if (index < reversedIndex) {
        int value = values[index];
        values[index] = values[reversedIndex];
        values[reversedIndex] = value;
      }
    }
    for (int half = 1; half < values.length; half *= 2) {
      int rootStride = roots.length / half;
      for (int start = 0; start < values.length; start += 2 * half) {
        for (int offset = 0; offset < half; offset++) {
          int index = start + offset;
          long even = values[index];
          long odd = (long) values[index + half] * roots[offset * rootStride] % MODULUS;
          values[index] = (int) ((even + odd) % MODULUS);
          values[index + half] = (int) ((even - odd + MODULUS) % MODULUS);
        }
      }
    }
  }
}
