package io.sealflow.client;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A position between two records of a sink. It is valid on every replica, across restarts and
 * across replacements and reshardings. Its text is opaque and safe in a URL.
 */
public final class Cursor {
  private static final int FORMAT_VERSION = 2;
  private static final int LEGACY_FORMAT_VERSION = 1;
  private static final RecordCodec<Encoded> CODEC = RecordCodec.of(Encoded.class);
  private static final RecordCodec<Legacy> LEGACY_CODEC = RecordCodec.of(Legacy.class);

  private record Encoded(
      int version,
      long sinkId,
      HistoryPosition history,
      int pipelineVersion,
      List<LogCursor> logs,
      long checksum) {}

  /** The layout of release c5113af, which identifies no history. */
  private record Legacy(int version, long sinkId, long[] offsets, int[] rowCounts, long checksum) {}

  private final long sinkId;
  private final HistoryPosition history;
  private final int pipelineVersion;
  private final List<LogCursor> logs;

  /** Many answers of lookups share one cursor. */
  private @Nullable String cachedText;

  /**
   * {@code logs} has the first logs that the sink has in {@code pipelineVersion}. The others, which
   * reshardings have added, are at their starts.
   */
  Cursor(long sinkId, HistoryPosition history, int pipelineVersion, List<LogCursor> logs) {
    this.sinkId = sinkId;
    this.history = history;
    this.pipelineVersion = pipelineVersion;
    this.logs = logs;
  }

  /** Parses the result of {@link #toString}; throws INVALID_CURSOR for any other text. */
  public static Cursor parse(String text) {
    Cursor cursor;
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      int version = Math.toIntExact(new WireReader(bytes).readSigned());
      cursor =
          switch (version) {
            case FORMAT_VERSION -> decode(bytes);
            case LEGACY_FORMAT_VERSION -> decodeLegacy(bytes);
            default ->
                throw createInvalidError(
                    text, "it is damaged, or has the unknown format version " + version);
          };
    } catch (IllegalArgumentException | ArithmeticException | WireFormatException exception) {
      cursor = null;
    }
    if (cursor == null
        || cursor.pipelineVersion < 1
        || !cursor.logs.stream().allMatch(LogCursor::isValid)) {
      throw createInvalidError(text, "it is damaged");
    }
    return cursor;
  }

  private static @Nullable Cursor decode(byte[] bytes) {
    Encoded encoded = CODEC.decode(bytes);
    Cursor cursor =
        new Cursor(encoded.sinkId, encoded.history, encoded.pipelineVersion, encoded.logs);
    return computeChecksum(cursor.encode(0)) == encoded.checksum ? cursor : null;
  }

  private static @Nullable Cursor decodeLegacy(byte[] bytes) {
    Legacy encoded = LEGACY_CODEC.decode(bytes);
    Legacy unchecked =
        new Legacy(encoded.version, encoded.sinkId, encoded.offsets, encoded.rowCounts, 0);
    if (computeChecksum(LEGACY_CODEC.encode(unchecked)) != encoded.checksum
        || encoded.offsets.length != encoded.rowCounts.length) {
      return null;
    }
    List<LogCursor> logs =
        IntStream.range(0, encoded.offsets.length)
            .mapToObj(slot -> new LogCursor(encoded.offsets[slot], encoded.rowCounts[slot], 0, 0))
            .toList();
    return new Cursor(encoded.sinkId, HistoryPosition.UNKNOWN, 1, logs);
  }

  long getSinkId() {
    return sinkId;
  }

  /** Returns a position that the cluster's history had reached when the records were read. */
  HistoryPosition getHistory() {
    return history;
  }

  /** Returns the version whose logs are being read. Those of earlier versions have been read. */
  int getPipelineVersion() {
    return pipelineVersion;
  }

  int getLogCount() {
    return logs.size();
  }

  LogCursor getLog(int slot) {
    return slot < logs.size() ? logs.get(slot) : LogCursor.atOffset(0);
  }

  /**
   * Returns whether an entry or row that precedes {@code other}, of the same sink, follows this
   * cursor.
   */
  public boolean isBehind(Cursor other) {
    return pipelineVersion == other.pipelineVersion
        ? IntStream.range(0, other.logs.size())
            .anyMatch(slot -> getLog(slot).isBefore(other.getLog(slot)))
        : pipelineVersion < other.pipelineVersion;
  }

  Cursor withLog(int slot, LogCursor position) {
    List<LogCursor> moved = new ArrayList<>(logs);
    while (moved.size() <= slot) {
      moved.add(LogCursor.atOffset(0));
    }
    moved.set(slot, position);
    return new Cursor(sinkId, history, pipelineVersion, moved);
  }

  Cursor withHistory(HistoryPosition newHistory) {
    return new Cursor(sinkId, newHistory, pipelineVersion, logs);
  }

  /** Cursors are equal if they follow the same entries and rows; their texts may still differ. */
  @Override
  public boolean equals(Object other) {
    return other == this
        || (other instanceof Cursor cursor
            && sinkId == cursor.sinkId
            && pipelineVersion == cursor.pipelineVersion
            && getPositions().equals(cursor.getPositions()));
  }

  @Override
  public int hashCode() {
    return getPositions().hashCode();
  }

  @Override
  public String toString() {
    String result = cachedText;
    if (result == null) {
      result =
          Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(encode(computeChecksum(encode(0))));
      cachedText = result;
    }
    return result;
  }

  private List<LogCursor> getPositions() {
    int count = logs.size();
    while (count > 0 && !LogCursor.atOffset(0).isBefore(logs.get(count - 1))) {
      count--;
    }
    return logs.stream()
        .limit(count)
        .map(log -> new LogCursor(log.offset(), log.rowCount(), 0, 0))
        .toList();
  }

  private byte[] encode(long checksum) {
    return CODEC.encode(
        new Encoded(FORMAT_VERSION, sinkId, history, pipelineVersion, logs, checksum));
  }

  private static long computeChecksum(byte[] bytes) {
    return Integer.toUnsignedLong(Checksums.computeCrc32c(bytes));
  }

  private static ConsumerException createInvalidError(String text, String reason) {
    return new ConsumerException(
        ConsumerException.Code.INVALID_CURSOR, "'" + text + "' is not a cursor: " + reason);
  }
}
