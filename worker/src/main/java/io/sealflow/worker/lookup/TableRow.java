package io.sealflow.worker.lookup;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The stored value of one key.
 *
 * @param record the last record, as {@link TableCodec} encodes it
 * @param timeMillis its sealed time, or {@code Long.MIN_VALUE} if it has none
 * @param entries for each log, the last entry with a record that the row stands for. The row
 *     expires with the last of them
 */
@SuppressWarnings("ArrayRecordComponent")
record TableRow(byte[] record, long timeMillis, int timeMicros, List<LogPosition> entries) {
  /** Orders rows by their sealed times. */
  static final Comparator<TableRow> BY_TIME =
      Comparator.comparingLong(TableRow::timeMillis).thenComparingInt(TableRow::timeMicros);

  static TableRow decodeRow(byte[] value) {
    WireReader reader = new WireReader(value);
    byte[] record = reader.readBytes();
    long timeMillis = reader.readSigned();
    int timeMicros = (int) reader.readUnsigned();
    List<LogPosition> entries = new ArrayList<>(1);
    while (reader.hasRemaining()) {
      LogGroup group = new LogGroup(LogGroup.Kind.OUTPUT, (int) reader.readUnsigned());
      entries.add(
          new LogPosition(group.getLog((int) reader.readUnsigned()), reader.readUnsigned()));
    }
    return new TableRow(record, timeMillis, timeMicros, entries);
  }

  /** Overwrites {@code buffer}. */
  byte[] encodeRow(WireWriter buffer) {
    buffer.reset();
    buffer.writeBytes(record);
    buffer.writeSigned(timeMillis);
    buffer.writeUnsigned(timeMicros);
    for (LogPosition entry : entries) {
      buffer.writeUnsigned(entry.log().group().index());
      buffer.writeUnsigned(entry.log().index());
      buffer.writeUnsigned(entry.offset());
    }
    return buffer.toByteArray();
  }

  /** {@code expiry} has, by log, the end of the expired entries. */
  boolean isExpired(Map<LogId, Long> expiry) {
    for (LogPosition entry : entries) {
      if (entry.offset() >= expiry.getOrDefault(entry.log(), 0L)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns this row as it lasts for the records of {@code earlier} and then {@code entry}. Those
   * of earlier pipeline versions, whose outputs precede {@code firstOutput}, expire no later.
   */
  TableRow withEntries(List<LogPosition> earlier, LogPosition entry, int firstOutput) {

    List<LogPosition> merged = new ArrayList<>(earlier);
    merged.removeIf(
        other -> other.log().equals(entry.log()) || other.log().group().index() < firstOutput);
    merged.add(entry);
    return new TableRow(record, timeMillis, timeMicros, merged);
  }
}
