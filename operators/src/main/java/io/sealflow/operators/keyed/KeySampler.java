package io.sealflow.operators.keyed;

import io.sealflow.protocol.engine.KeyShare;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Samples the keys of a component's latest rows, for the status. No output depends on it. It needs
 * the rows in the order of their arrival, because lanes and sorts group them by key.
 */
public final class KeySampler {
  private static final int SAMPLE_COUNT = 128;

  /** The samples span about this time at any rate, up to {@link #MAX_STRIDE}. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long MAX_AGE_NANOS = 2 * WINDOW_NANOS;
  private static final long RATE_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  /** The mean distance between samples rises to this, so that a row costs about 0.1 ns. */
  private static final int MAX_STRIDE = 16_384;

  /** Fewer equal samples occur by chance among a few hundred equally busy keys. */
  private static final int MIN_HOT_SAMPLE_COUNT = 5;

  private static final int MAX_HOT_KEY_COUNT = 3;
  private static final int MAX_TEXT_CODE_POINTS = 120;

  /** {@code stride} is the count of rows that the sample stands for. */
  private record Sample(String key, int stride, long nanos) {}

  private final LongSupplier clock;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private long periodStartNanos;
  private long periodRowCount;

  /** The stride for the rate of the previous period. A burst raises {@link #stride} beyond it. */
  private long minStride;

  private int stride = 1;

  /** Counts from the start of the period, as {@link #periodRowCount} does. */
  private long nextSampledRow;

  /** Until then, the samples would lack rows whose count is unknown. */
  private long incompleteUntilNanos = Long.MIN_VALUE;

  /** {@code clock} returns monotonic nanoseconds. */
  public KeySampler(LongSupplier clock) {
    this.clock = clock;
    periodStartNanos = clock.getAsLong();
  }

  /**
   * {@code formatKey} takes the index of one of the {@code addedCount} rows, and returns null if
   * the component does not get that row.
   */
  public void addRows(int addedCount, IntFunction<@Nullable String> formatKey) {
    long nowNanos = updatePeriod();
    while (nextSampledRow < periodRowCount + addedCount) {
      addSample(formatKey.apply((int) (nextSampledRow - periodRowCount)), nowNanos);
    }
    periodRowCount += addedCount;
  }

  /** As {@link #addRows}, for combined rows, each of which stands for its {@code recordCounts}. */
  public void addCombinedRows(
      int addedCount, long[] recordCounts, IntFunction<@Nullable String> formatKey) {
    long nowNanos = updatePeriod();
    for (int row = 0; row < addedCount; row++) {
      periodRowCount += recordCounts[row];
      while (nextSampledRow < periodRowCount) {
        addSample(formatKey.apply(row), nowNanos);
      }
    }
  }

  /** Records combined rows without counts. No share is known while they are among the latest. */
  public void addUncountedRows() {
    incompleteUntilNanos = clock.getAsLong() + MAX_AGE_NANOS;
  }

  /** Returns the present time. */
  private long updatePeriod() {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= RATE_PERIOD_NANOS) {
      minStride = (long) ((double) periodRowCount * WINDOW_NANOS / elapsedNanos / SAMPLE_COUNT);
      stride = Math.clamp(minStride, 1, MAX_STRIDE);
      nextSampledRow = random.nextInt(stride);
      periodRowCount = 0;
      periodStartNanos = nowNanos;
    }
    return nowNanos;
  }

  private void addSample(@Nullable String key, long nowNanos) {
    if (key != null) {
      if (samples.size() == SAMPLE_COUNT) {
        samples.removeFirst();
      }
      samples.add(new Sample(truncateKey(key), stride, nowNanos));
    }
    stride = Math.clamp(Math.max(minStride, nextSampledRow / SAMPLE_COUNT), 1, MAX_STRIDE);
    nextSampledRow += 1 + random.nextInt(2 * stride - 1);
  }

  private static String truncateKey(String key) {
    return key.codePointCount(0, key.length()) <= MAX_TEXT_CODE_POINTS
        ? key
        : key.substring(0, key.offsetByCodePoints(0, MAX_TEXT_CODE_POINTS)) + "...";
  }

  /** Returns the keys that have a large share of the latest rows, the largest first. */
  public List<KeyShare> findHotKeys() {
    long nowNanos = clock.getAsLong();
    if (nowNanos < incompleteUntilNanos) {
      return List.of();
    }
    samples.removeIf(sample -> nowNanos - sample.nanos > MAX_AGE_NANOS);
    double rowCount = samples.stream().mapToLong(Sample::stride).sum();
    return samples.stream()
        .collect(Collectors.groupingBy(Sample::key, Collectors.summarizingInt(Sample::stride)))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue().getCount() >= MIN_HOT_SAMPLE_COUNT)
        .map(entry -> new KeyShare(entry.getKey(), (double) entry.getValue().getSum() / rowCount))
        .sorted(Comparator.comparingDouble(KeyShare::share).reversed().thenComparing(KeyShare::key))
        .limit(MAX_HOT_KEY_COUNT)
        .toList();
  }
}
