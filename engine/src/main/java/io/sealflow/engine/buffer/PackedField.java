package io.sealflow.engine.buffer;

import io.sealflow.protocol.batch.ArrayArena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some bits of one word of a packed row, which hold a value's distance from {@code base}. With a
 * width of 0, all rows have that value.
 */
record PackedField(long base, int width, int word, int shift) {
  /**
   * Returns an unplaced field for the values from {@code min} to {@code max}, with {@code
   * spareBits} for values on either side.
   */
  static PackedField ofRange(long min, long max, int spareBits) {
    int neededBits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    int width = neededBits == 0 ? 0 : Math.min(Long.SIZE, neededBits + spareBits);
    // Identifiers and times mostly grow. The arithmetic wraps, which decoding undoes.
    return new PackedField(min - ((getMask(width) - (max - min)) >>> 2), width, 0, 0);
  }

  /**
   * Returns {@code fields} at positions that need few words: widest first, each in the first word
   * with room.
   */
  static List<PackedField> placeFields(List<PackedField> fields) {
    List<PackedField> placed = new ArrayList<>(fields);
    int[] usedBits = new int[fields.size()];
    IntStream.range(0, fields.size())
        .boxed()
        .sorted(Comparator.comparingInt(index -> -fields.get(index).width))
        .forEachOrdered(
            index -> {
              PackedField field = fields.get(index);
              int word = 0;
              while (usedBits[word] + field.width > Long.SIZE) {
                word++;
              }
              placed.set(index, new PackedField(field.base, field.width, word, usedBits[word]));
              usedBits[word] += field.width;
            });
    return placed;
  }

  static int countWords(List<PackedField> fields) {
    return fields.stream()
        .filter(field -> field.width > 0)
        .mapToInt(field -> field.word + 1)
        .max()
        .orElse(0);
  }

  /**
   * Adds the first {@code count} of {@code values} to {@code words}. Returns false, and damages the
   * words, if one does not fit.
   */
  boolean tryPack(long[] values, int count, long[][] words) {
    long offsets =
        width == 0 ? combineOffsets(values, count) : packOffsets(values, count, words[word]);
    return (offsets & ~getMask(width)) == 0;
  }

  /** As {@link #tryPack}, for {@code count} rows with {@code value}. */
  boolean tryPackConstant(long value, int count, long[][] words) {
    long bits = (value - base) << shift;
    if (width > 0) {
      long[] target = words[word];
      for (int row = 0; row < count; row++) {
        target[row] |= bits;
      }
    }
    return ((value - base) & ~getMask(width)) == 0;
  }

  /**
   * Returns the values of {@code count} rows in an array of {@code arena}, which must not be
   * modified.
   */
  long[] unpack(long[][] words, int count, ArrayArena arena) {
    if (width == 0) {
      return arena.getConstant(base, count);
    }
    long[] source = words[word];
    long[] values = arena.allocateLongs(count);
    long mask = getMask(width);
    long firstValue = base;
    int firstBit = shift;
    for (int row = 0; row < count; row++) {
      values[row] = ((source[row] >>> firstBit) & mask) + firstValue;
    }
    return values;
  }

  private long packOffsets(long[] values, int count, long[] target) {
    long firstValue = base;
    int firstBit = shift;
    long offsets = 0;
    for (int row = 0; row < count; row++) {
      long offset = values[row] - firstValue;
      offsets |= offset;
      target[row] |= offset << firstBit;
    }
    return offsets;
  }

  private long combineOffsets(long[] values, int count) {
    long firstValue = base;
    long offsets = 0;
    for (int row = 0; row < count; row++) {
      offsets |= values[row] - firstValue;
    }
    return offsets;
  }

  private static long getMask(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }
}
