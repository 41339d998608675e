package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import java.util.Arrays;

/**
 * {@code approx_percentile}, from a histogram of the values' {@link SignificantDigits}. Counts
 * commute and can be subtracted, so the result depends only on the multiset of values.
 *
 * <p>The histogram has a header, and then pairs of a key and a count, by ascending key. The header
 * has a cursor at the last result, so that a running percentile moves by one pair for a record.
 */
final class PercentileAccumulator extends ObjectAccumulator<long[]>
    implements InvertibleAccumulator {
  private static final int TOTAL_COUNT = 1;
  private static final int CURSOR = 2;
  private static final int COUNT_BEFORE_CURSOR = 3;
  private static final int FIRST_PAIR = 4;
  private static final int PAIR_SIZE = 2;
  private static final long MILLION = 1_000_000;

  private final FieldType type;
  private final long millionths;

  PercentileAccumulator(StateLayout layout, String name, FieldType type, long millionths) {
    super(layout, name, SketchArrays.CODEC);
    this.type = type;
    this.millionths = millionths;
  }

  @Override
  public void addValue(Slots slots, int row, long value, int sign) {
    long key = convertOrder(SignificantDigits.roundValue(type, value));
    long[] histogram = getHistogram(slots, row);
    int index = findPair(histogram, key);
    if (index == SketchArrays.getEnd(histogram) || histogram[index] != key) {
      histogram = SketchArrays.insertElements(histogram, index, PAIR_SIZE);
      histogram[index] = key;
      histogram[index + 1] = 0;
      histogram[CURSOR] += index < histogram[CURSOR] ? PAIR_SIZE : 0;
      setState(slots, row, histogram);
    }
    histogram[TOTAL_COUNT] += sign;
    histogram[COUNT_BEFORE_CURSOR] += index < histogram[CURSOR] ? sign : 0;
    histogram[index + 1] += sign;
    if (histogram[index + 1] == 0) {
      histogram[CURSOR] -= index < histogram[CURSOR] ? PAIR_SIZE : 0;
      setState(
          slots,
          row,
          histogram[TOTAL_COUNT] == 0
              ? null
              : SketchArrays.removeElements(histogram, index, PAIR_SIZE));
    }
  }

  @Override
  void mergeState(Slots slots, int row, long[] source, int sign) {
    long[] target = getHistogram(slots, row);
    int targetEnd = SketchArrays.getEnd(target);
    int sourceEnd = SketchArrays.getEnd(source);
    long[] merged = new long[targetEnd + sourceEnd - FIRST_PAIR];
    int end = FIRST_PAIR;
    for (int left = FIRST_PAIR, right = FIRST_PAIR; left < targetEnd || right < sourceEnd; ) {
      int order =
          left == targetEnd
              ? 1
              : right == sourceEnd ? -1 : Long.compare(target[left], source[right]);
      merged[end] = order < 0 ? target[left] : source[right];
      merged[end + 1] =
          (order <= 0 ? target[left + 1] : 0) + (order >= 0 ? sign * source[right + 1] : 0);
      end += merged[end + 1] == 0 ? 0 : PAIR_SIZE;
      left += order <= 0 ? PAIR_SIZE : 0;
      right += order >= 0 ? PAIR_SIZE : 0;
    }
    merged[0] = end;
    merged[TOTAL_COUNT] = target[TOTAL_COUNT] + sign * source[TOTAL_COUNT];
    merged[CURSOR] = FIRST_PAIR;
    setState(slots, row, end == FIRST_PAIR ? null : Arrays.copyOf(merged, end));
  }

  @Override
  public void writeValue(Slots slots, int row, VectorBuilder results) {
    long[] histogram = getState(slots, row);
    if (histogram == null) {
      results.setNull(row);
      return;
    }
    long totalCount = histogram[TOTAL_COUNT];
    long rank =
        Math.max(
            1,
            totalCount / MILLION * millionths
                + Math.ceilDiv(totalCount % MILLION * millionths, MILLION));
    int cursor = (int) histogram[CURSOR];
    long countBefore = histogram[COUNT_BEFORE_CURSOR];
    for (; countBefore >= rank; cursor -= PAIR_SIZE) {
      countBefore -= histogram[cursor - 1];
    }
    for (; countBefore + histogram[cursor + 1] < rank; cursor += PAIR_SIZE) {
      countBefore += histogram[cursor + 1];
    }
    histogram[CURSOR] = cursor;
    histogram[COUNT_BEFORE_CURSOR] = countBefore;
    results.getValues()[row] = convertOrder(histogram[cursor]);
  }

  private long[] getHistogram(Slots slots, int row) {
    long[] histogram = getState(slots, row);
    return histogram == null ? new long[] {FIRST_PAIR, 0, FIRST_PAIR, 0, 0, 0} : histogram;
  }

  /** Converts a value to a key whose signed order is the canonical one, and back. */
  private long convertOrder(long bits) {
    return type == FieldType.FLOAT64 ? bits ^ ((bits >> 63) & Long.MAX_VALUE) : bits;
  }

  /** Returns the index of the first pair whose key is at least {@code key}. */
  private static int findPair(long[] histogram, long key) {
    int low = FIRST_PAIR;
    for (int high = SketchArrays.getEnd(histogram); low < high; ) {
      int middle = (low + high) / (2 * PAIR_SIZE) * PAIR_SIZE;
      if (histogram[middle] < key) {
        low = middle + PAIR_SIZE;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
