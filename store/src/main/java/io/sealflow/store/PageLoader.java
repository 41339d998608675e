package io.sealflow.store;

/**
 * Loads many positions of mapped files together, so that their latencies overlap, and samples
 * whether the page cache had them. Threads may share it: a lost update only delays a sample.
 */
final class PageLoader {
  // A sample is a system call, which costs as much as four lookups.
  private static final int POSITIONS_PER_WARM_SAMPLE = 512;
  private static final int POSITIONS_PER_COLD_SAMPLE = 16;

  /** Files count as cold until this many consecutive samples were in the page cache. */
  private static final int WARM_SAMPLE_COUNT = 2048;

  private static final int CACHE_LINE_BYTES = 64;

  private volatile int remainingColdSampleCount;
  private int unsampledCount = POSITIONS_PER_WARM_SAMPLE;

  /** Consumes the loads that only fetch cache lines, so that the compiler keeps them. */
  int prefetchSink;

  /** Returns whether recent lookups have needed the device. */
  boolean isCold() {
    return remainingColdSampleCount > 0;
  }

  /** Loads about {@code byteCount} bytes at each of the first {@code count} positions. */
  void loadPositions(RunFile[] files, int[] positions, int count, int byteCount) {
    if (count > 1 && !samplePositions(files, positions, count)) {
      for (int index = 0; index < count; index++) {
        files[index].prefetchPages(positions[index], byteCount);
      }
    }
    int sum = 0;
    for (int offset = 0; offset < byteCount; offset += CACHE_LINE_BYTES) {
      for (int index = 0; index < count; index++) {
        sum += files[index].loadByte(positions[index] + offset);
      }
    }
    prefetchSink = sum;
  }

  /** Returns false if a sample is not in the page cache. */
  private boolean samplePositions(RunFile[] files, int[] positions, int count) {
    int remainingCount = remainingColdSampleCount;
    int period = remainingCount > 0 ? POSITIONS_PER_COLD_SAMPLE : POSITIONS_PER_WARM_SAMPLE;
    int index = Math.max(0, period - unsampledCount);
    for (; index < count; index += period) {
      if (!files[index].getMapping().isCached(positions[index])) {
        remainingColdSampleCount = WARM_SAMPLE_COUNT;
        unsampledCount = period;
        return false;
      }
      if (remainingCount > 0) {
        remainingColdSampleCount = --remainingCount;
      }
    }
    unsampledCount = period - (index - count);
    return true;
  }
}
