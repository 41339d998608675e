package io.sealflow.protocol.seal;

/** The sizes that bound seal maps. Bytes are those of {@link SealMap#getEncodedBytes}. */
public final class SealLimits {
  /** A larger region is stored once, as the closed region, and left out of producers' states. */
  public static final long MAX_COPIED_BYTES = 64 << 10;

  /** The size of one mark, one step of a source, and one page of a closed region. */
  public static final long PAGE_BYTES = 512 << 10;

  /** The marks of one producer that no step has closed. They must fit in one metadata change. */
  public static final long MAX_UNCLOSED_BYTES = 4 << 20;

  /** All that a producer has sealed, and so about the closed region, which every node holds. */
  public static final int MAX_INTERVAL_COUNT = 2_500_000;

  public static final long MAX_TOTAL_BYTES = 128 << 20;

  private SealLimits() {}

  public static boolean isLarge(SealMap region) {
    return region.getEncodedBytes() > MAX_COPIED_BYTES;
  }
}
