package io.sealflow.client;

import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.Arrays;
import java.util.Base64;

/**
 * A position between two records of a sink. It is valid on every replica and across restarts. Its
 * text is opaque and safe in a URL.
 */
public final class Cursor {
  private static final int FORMAT_VERSION = 1;
  private static final RecordCodec<Encoded> CODEC = RecordCodec.of(Encoded.class);

  private record Encoded(
      int version, long sinkId, long[] offsets, int[] rowCounts, long checksum) {}

  private final long sinkId;
  // For each log of the sink: the next entry, and how many of its rows precede the cursor.
  private final long[] offsets;
  private final int[] rowCounts;

  Cursor(long sinkId, long[] offsets, int[] rowCounts) {
    this.sinkId = sinkId;
    this.offsets = offsets;
    this.rowCounts = rowCounts;
  }

  /** Parses the result of {@link #toString}; throws INVALID_CURSOR for any other text. */
  public static Cursor parse(String text) {
    Encoded encoded;
    try {
      encoded = CODEC.decode(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | WireFormatException exception) {
      throw createInvalidError(text, "it is damaged");
    }
    if (encoded.version != FORMAT_VERSION) {
      throw createInvalidError(text, "it has the unknown format version " + encoded.version);
    }
    Cursor cursor = new Cursor(encoded.sinkId, encoded.offsets, encoded.rowCounts);
    if (cursor.computeChecksum() != encoded.checksum
        || encoded.offsets.length != encoded.rowCounts.length
        || Arrays.stream(encoded.offsets).anyMatch(offset -> offset < 0)
        || Arrays.stream(encoded.rowCounts).anyMatch(rowCount -> rowCount < 0)) {
      throw createInvalidError(text, "it is damaged");
    }
    return cursor;
  }

  long getSinkId() {
    return sinkId;
  }

  int getLogCount() {
    return offsets.length;
  }

  long getOffset(int slot) {
    return offsets[slot];
  }

  int getRowCount(int slot) {
    return rowCounts[slot];
  }

  Cursor withPosition(int slot, long offset, int rowCount) {
    Cursor moved = new Cursor(sinkId, offsets.clone(), rowCounts.clone());
    moved.offsets[slot] = offset;
    moved.rowCounts[slot] = rowCount;
    return moved;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cursor cursor
        && sinkId == cursor.sinkId
        && Arrays.equals(offsets, cursor.offsets)
        && Arrays.equals(rowCounts, cursor.rowCounts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(offsets) * 31 + Arrays.hashCode(rowCounts);
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(encode(computeChecksum()));
  }

  private byte[] encode(long checksum) {
    return CODEC.encode(new Encoded(FORMAT_VERSION, sinkId, offsets, rowCounts, checksum));
  }

  private long computeChecksum() {
    return Integer.toUnsignedLong(Checksums.computeCrc32c(encode(0)));
  }

  private static ConsumerException createInvalidError(String text, String reason) {
    return new ConsumerException(
        ConsumerException.Code.INVALID_CURSOR, "'" + text + "' is not a cursor: " + reason);
  }
}
