package io.sealflow.storage.journal;

import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reusable file of a journal. It starts with two copies of a header, in different disk blocks:
 * magic number (4 bytes), format version (4), generation (8), salt (8) and CRC32C (4).
 */
final class JournalFile {
  /** The generation of a file that holds no records. */
  static final long FREE = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(JournalFile.class);
  private static final int MIN_LIST_CAPACITY = 64;
  private static final int MAGIC = 0x53464a4c;
  private static final int FORMAT_VERSION = 5;

  /** Its records are valid in the present version, which has more types of entries. */
  private static final int MIN_FORMAT_VERSION = 2;

  private static final int CHECKED_HEADER_BYTES = 24;
  private static final int HEADER_BYTES = CHECKED_HEADER_BYTES + Integer.BYTES;
  private static final int SECOND_HEADER_POSITION = 4096;
  static final int FIRST_RECORD_POSITION = SECOND_HEADER_POSITION + HEADER_BYTES;

  final String name;
  final DiskFile file;

  // The records in file order, including those that are no longer live.
  private LogId[] recordLogs = {};
  private long[] recordKeys = {};
  private int recordCount;

  /** The address of position 0 in the {@link WriteBuffer}. */
  long bufferAddress = Long.MIN_VALUE;

  /** Orders the files that are in use. */
  long generation = FREE;

  long salt;
  int writePosition = FIRST_RECORD_POSITION;
  long liveBytes;

  /** The size up to which the file is known to have blocks. */
  long allocatedBytes;

  /** The number of records that compaction has passed. */
  int compactedCount;

  JournalFile(String name, DiskFile file) {
    this.name = name;
    this.file = file;
  }

  /** Discards the contents and starts a new use; durable with the next sync. */
  void reset(long newGeneration, long newSalt) {
    generation = newGeneration;
    salt = newSalt;
    recordLogs = new LogId[0];
    recordKeys = new long[0];
    recordCount = 0;
    compactedCount = 0;
    writePosition = FIRST_RECORD_POSITION;
    writeHeaders();
    allocatedBytes = file.getSize();
  }

  /** Frees the blocks after the last record, which an earlier use or preallocation has left. */
  void truncateUnusedBlocks() {
    if (allocatedBytes > writePosition) {
      file.truncate(writePosition);
      allocatedBytes = writePosition;
    }
  }

  /** Lists a record, so that compaction and scrubbing can find it in the index. */
  void listRecord(LogId log, long key) {
    if (recordCount == recordKeys.length) {
      int capacity = Math.max(MIN_LIST_CAPACITY, recordCount + recordCount / 2);
      recordLogs = Arrays.copyOf(recordLogs, capacity);
      recordKeys = Arrays.copyOf(recordKeys, capacity);
    }
    recordLogs[recordCount] = log;
    recordKeys[recordCount++] = key;
  }

  int getRecordCount() {
    return recordCount;
  }

  /**
   * Returns the listed record {@code recordIndex} if it is live and still in this file, or null.
   */
  @Nullable JournalRecord findLiveRecord(int recordIndex, LogMap<LogIndex> indexes) {
    LogIndex index = indexes.get(recordLogs[recordIndex]);
    JournalRecord record = index == null ? null : index.findRecord(recordKeys[recordIndex]);
    return record != null && Locations.getGeneration(record.location) == generation ? record : null;
  }

  /** Reads the generation and salt. A file without an intact header stays free. */
  void readHeader() {
    for (int position : new int[] {0, SECOND_HEADER_POSITION}) {
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      file.read(position, header);
      int checksum = Checksums.computeCrc32c(header, 0, CHECKED_HEADER_BYTES);
      if (header.getInt(0) != MAGIC || header.getInt(CHECKED_HEADER_BYTES) != checksum) {
        continue;
      }
      if (header.getInt(4) < MIN_FORMAT_VERSION || header.getInt(4) > FORMAT_VERSION) {
        throw new IllegalStateException(
            "journal file %s has format version %d, but this release reads only versions %d to %d"
                .formatted(name, header.getInt(4), MIN_FORMAT_VERSION, FORMAT_VERSION));
      }
      if (header.getLong(8) > generation) {
        generation = header.getLong(8);
        salt = header.getLong(16);
      }
    }
  }

  /**
   * Finds the records. Damage in the last group commit is a torn write, which ends the file.
   * Earlier damage is corruption of durable data, so only the damaged records are omitted.
   *
   * @param rewriteTail whether to write the last group commit again. After a failed fsync the page
   *     cache can hold bytes that no later fsync would write.
   */
  void scanRecords(boolean rewriteTail, Consumer<JournalRecord> onRecord) {
    ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
    file.read(0, contents);
    List<JournalRecord> found = new ArrayList<>();
    int lastGroupPosition = FIRST_RECORD_POSITION;
    for (int position = FIRST_RECORD_POSITION; position < contents.limit(); ) {
      if (RecordFormat.isIntact(contents, position, salt)) {
        JournalRecord record = RecordFormat.readRecord(contents, position);
        record.location = Locations.ofFile(generation, position);
        found.add(record);
        lastGroupPosition = RecordFormat.readGroupPosition(contents, position);
        position += record.getSize();
      } else {
        position++;
      }
    }
    for (JournalRecord record : found) {
      int position = Locations.getPosition(record.location);
      if (position != writePosition) {
        if (position > lastGroupPosition) {
          break;
        }
        LOGGER.warn("Bytes {} to {} of journal file {} are corrupt", writePosition, position, name);
      }
      onRecord.accept(record);
      writePosition = position + record.getSize();
    }
    if (rewriteTail) {
      writeHeaders();
      if (writePosition > lastGroupPosition) {
        file.write(
            lastGroupPosition,
            contents.slice(lastGroupPosition, writePosition - lastGroupPosition));
      }
    }
  }

  /** Reads {@code record} to the start of {@code target}; returns whether it is intact. */
  boolean readRecord(JournalRecord record, byte[] target) {
    ByteBuffer bytes = ByteBuffer.wrap(target, 0, record.getSize());
    return file.read(Locations.getPosition(record.location), bytes) == record.getSize()
        && RecordFormat.isIntact(bytes, 0, salt);
  }

  private void writeHeaders() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(generation).putLong(salt);
    header.putInt(Checksums.computeCrc32c(header, 0, CHECKED_HEADER_BYTES));
    file.write(0, header.flip());
    file.write(SECOND_HEADER_POSITION, header.rewind());
  }
}
