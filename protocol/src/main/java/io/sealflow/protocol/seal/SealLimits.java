package io.sealflow.protocol.seal;

import org.jspecify.annotations.Nullable;

/** The sizes that bound seal maps. Bytes are those of {@link SealMap#getEncodedBytes}. */
public final class SealLimits {
  /** A larger region is stored once, as the closed region, and left out of producers' states. */
  public static final long MAX_COPIED_BYTES = 1 << 10;

  /** The size of one mark, one step of a source, and one page of a closed region. */
  public static final long PAGE_BYTES = 512 << 10;

  /**
   * The marks of one producer that are neither closed nor archived. They must fit in one metadata
   * change.
   */
  public static final long MAX_UNCLOSED_BYTES = 4 << 20;

  /** One bound of a sealed key range. */
  public static final int MAX_KEY_BYTES = 1 << 20;

  /**
   * The unclosed marks of one log that ingest nodes accept: those of a client at its limit, and its
   * largest next mark.
   */
  public static final long MAX_STORED_BYTES = 10 << 20;

  /** All that a producer has sealed, and so about the closed region, which every node holds. */
  public static final int MAX_INTERVAL_COUNT = 2_500_000;

  public static final long MAX_TOTAL_BYTES = 128 << 20;

  /**
   * The heap bytes of the archived marks of all sources, which every node holds. The leader's work
   * for a step grows with them.
   */
  public static final long MAX_ARCHIVED_BYTES = MAX_TOTAL_BYTES;

  /**
   * The smallest heap, divided by this, also limits the archived marks. A node that is leader,
   * ingest node and gateway holds about five copies of them.
   */
  public static final int ARCHIVE_HEAP_DIVISOR = 32;

  private SealLimits() {}

  public static boolean isLarge(SealMap region) {
    return region.getEncodedBytes() > MAX_COPIED_BYTES;
  }

  /** Returns why a key of {@code region} is too long to be sealed, or null. */
  public static @Nullable String findKeyViolation(SealMap region) {
    for (IntervalBlock block : region.getBlocks()) {
      for (int index = 0; block.encodedBytes > MAX_KEY_BYTES && index < block.size(); index++) {
        if (block.getTailEnd(index) - block.getTailStart(index) > MAX_KEY_BYTES) {
          return "a sealed key exceeds the limit of %d MiB".formatted(MAX_KEY_BYTES >> 20);
        }
      }
    }

    return null;
  }
}
