package io.sealflow.protocol.batch;

/** The least and the greatest of some values. */
public record ValueRange(long min, long max) {
  static final ValueRange ALL = new ValueRange(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Returns the range of the first {@code count} values, or 0 to 0 if there is none. */
  public static ValueRange of(long[] values, int count) {
    return WideVectors.ARE_AVAILABLE ? reduceValues(values, count) : scanValues(values, count);
  }

  static ValueRange reduceValues(long[] values, int count) {
    long min = count == 0 ? 0 : values[0];
    long max = min;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return new ValueRange(min, max);
  }

  static ValueRange scanValues(long[] values, int count) {
    long min = count == 0 ? 0 : values[0];
    long max = min;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      // A predictable branch: only AVX-512 has vector reductions for the extremes of longs.
      if (Long.compareUnsigned(value - min, max - min) > 0) {
        min = Math.min(min, value);
        max = Math.max(max, value);
      }
    }
    return new ValueRange(min, max);
  }

  /** Returns the range of the first {@code count} of {@code times}, in milliseconds. */
  public static ValueRange ofMillis(Column times, int count) {
    ValueRange range = of(times.values(), count);
    return new ValueRange(
        Timestamps.toMillis(times.type(), range.min), Timestamps.toMillis(times.type(), range.max));
  }

  /** Returns the width in bits at which the differences from the minimum are packed. */
  int getWidth() {
    return BitPacking.getWidth(max - min);
  }
}
