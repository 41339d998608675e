package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code approx_count_distinct}, from the k least hashes of the values (Bar-Yossef et al., 2002).
 * The state is those hashes in ascending order. They depend only on the set of values, and the
 * estimate never decreases, so a threshold on it can be confluent. The hash decides committed
 * output, so it must not change (journal/aggregate-functions.md).
 */
final class DistinctSketchAccumulator extends ObjectAccumulator<long[]> {
  /** The standard error is 1 / sqrt(k), or 1.6%. */
  private static final int HASH_COUNT = 4096;

  private static final long MAX_ESTIMATE = 1L << 53;

  DistinctSketchAccumulator(StateLayout layout, String name) {
    super(layout, name, SketchArrays.CODEC);
  }

  @Override
  public void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    boolean isString = argument.type() == FieldType.STRING;
    for (int row = 0; row < slots.getCount(); row++) {
      if (Bitmaps.isSet(mask, row)) {
        addHash(
            slots,
            row,
            isString ? hashString(argument.getString(row)) : mixBits(argument.values()[row]));
      }
      if (running != null) {
        writeValue(slots, row, running);
      }
    }
  }

  private void addHash(Slots slots, int row, long hash) {
    long[] hashes = getState(slots, row);
    if (hashes == null) {
      setState(slots, row, new long[] {2, hash});
      return;
    }
    int end = SketchArrays.getEnd(hashes);
    boolean isFull = end > HASH_COUNT;
    int index =
        isFull && hash >= hashes[HASH_COUNT] ? -1 : -Arrays.binarySearch(hashes, 1, end, hash) - 1;
    if (index > 0) {
      hashes[0] -= isFull ? 1 : 0;
      hashes = SketchArrays.insertElements(hashes, index, 1);
      hashes[index] = hash;
      setState(slots, row, hashes);
    }
  }

  @Override
  void mergeState(Slots slots, int row, long[] source, int sign) {
    long[] target = Objects.requireNonNullElse(getState(slots, row), new long[] {1});
    int targetEnd = SketchArrays.getEnd(target);
    int sourceEnd = SketchArrays.getEnd(source);
    long[] merged = new long[Math.min(HASH_COUNT + 1, targetEnd + sourceEnd - 1)];
    int end = 1;
    for (int left = 1, right = 1;
        end < merged.length && (left < targetEnd || right < sourceEnd);
        end++) {
      int order =
          left == targetEnd
              ? 1
              : right == sourceEnd ? -1 : Long.compare(target[left], source[right]);
      merged[end] = order < 0 ? target[left] : source[right];
      left += order <= 0 ? 1 : 0;
      right += order >= 0 ? 1 : 0;
    }
    merged[0] = end;
    setState(slots, row, merged);
  }

  @Override
  void writeValue(Slots slots, int row, VectorBuilder results) {
    long[] hashes = getState(slots, row);
    if (hashes == null || SketchArrays.getEnd(hashes) <= HASH_COUNT) {
      results.getValues()[row] = hashes == null ? 0 : SketchArrays.getEnd(hashes) - 1;
      return;
    }
    double fraction = (((hashes[HASH_COUNT] - Long.MIN_VALUE) >>> 11) + 1) * 0x1p-53;
    results.getValues()[row] =
        Math.clamp(Math.round((HASH_COUNT - 1) / fraction), HASH_COUNT, MAX_ESTIMATE);
  }

  /** Hashes the length, and then the UTF-16 units in groups of four. */
  private static long hashString(String text) {
    long hash = mixBits(text.length());
    for (int start = 0; start < text.length(); start += 4) {
      long group = 0;
      for (int index = start; index < Math.min(start + 4, text.length()); index++) {
        group = (group << Character.SIZE) | text.charAt(index);
      }
      hash = mixBits(hash ^ group);
    }
    return hash;
  }

  /** The first output of SplitMix64 for the seed {@code value}. It is a bijection. */
  private static long mixBits(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
