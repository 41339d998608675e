package io.sealflow.operators.keyed;

import io.sealflow.protocol.engine.KeyShare;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Samples the keys of an operator's latest rows, for the status. No output depends on it. */
final class KeySampler {
  private static final int SAMPLE_COUNT = 128;

  /** The mean distance between samples rises to this, so that a row costs about 0.1 ns. */
  private static final int MAX_STRIDE = 16_384;

  /** Fewer equal samples occur by chance among a few hundred equally busy keys. */
  private static final int MIN_HOT_SAMPLE_COUNT = 5;

  private static final int MAX_HOT_KEY_COUNT = 3;
  private static final int MAX_TEXT_CODE_POINTS = 120;

  private final String[] samples = new String[SAMPLE_COUNT];
  private final SplittableRandom random = new SplittableRandom(0);
  private long sampleCount;
  private long rowCount;
  private long nextSampledRow;

  /** {@code formatKey} takes the index of one of the {@code addedCount} rows. */
  void addRows(int addedCount, IntFunction<String> formatKey) {
    while (nextSampledRow < rowCount + addedCount) {
      String key = formatKey.apply((int) (nextSampledRow - rowCount));
      samples[(int) (sampleCount++ % SAMPLE_COUNT)] =
          key.codePointCount(0, key.length()) <= MAX_TEXT_CODE_POINTS
              ? key
              : key.substring(0, key.offsetByCodePoints(0, MAX_TEXT_CODE_POINTS)) + "...";
      int stride = Math.clamp(nextSampledRow / SAMPLE_COUNT, 1, MAX_STRIDE);
      nextSampledRow += 1 + random.nextInt(2 * stride - 1);
    }
    rowCount += addedCount;
  }

  List<KeyShare> findHotKeys() {
    int storedCount = (int) Math.min(sampleCount, SAMPLE_COUNT);
    return Arrays.stream(samples, 0, storedCount)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() >= MIN_HOT_SAMPLE_COUNT)
        .map(entry -> new KeyShare(entry.getKey(), (double) entry.getValue() / storedCount))
        .sorted(Comparator.comparingDouble(KeyShare::share).reversed().thenComparing(KeyShare::key))
        .limit(MAX_HOT_KEY_COUNT)
        .toList();
  }
}
