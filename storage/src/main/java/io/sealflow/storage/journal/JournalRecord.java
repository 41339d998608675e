package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * One change of a log, and where it is stored. The object lives only until the record is written;
 * {@link LogIndex} keeps its numbers.
 */
final class JournalRecord {
  /** The order of the constants is part of the disk format. */
  enum Type {
    ENTRY,
    ATTACHMENT,
    DROP_PREFIX,
    DROP_SUFFIX,
    DROP_LOG,
    WATERMARK
  }

  // The keys of a log's records other than entries, whose key is their offset.
  static final long ATTACHMENT_KEY = -1;
  static final long DROP_PREFIX_KEY = -2;
  static final long WATERMARK_KEY = -3;
  static final long UNINDEXED_KEY = -4;

  final Type type;
  final LogId log;
  final long offset;
  final long tag;

  /** For a new entry, an estimate until the group commit encodes it. */
  int payloadLength;

  /** See {@link Locations}. */
  long location;

  /** While the record is queued, either this or {@link #pendingEntry} holds the contents. */
  byte @Nullable [] pendingPayload;

  @Nullable LogEntry pendingEntry;

  JournalRecord(Type type, LogId log, long offset, long tag, int payloadLength) {
    this.type = type;
    this.log = log;
    this.offset = offset;
    this.tag = tag;
    this.payloadLength = payloadLength;
  }

  int getSize() {
    return RecordFormat.HEADER_BYTES + payloadLength;
  }

  long getKey() {
    return switch (type) {
      case ENTRY -> offset;
      case ATTACHMENT -> ATTACHMENT_KEY;
      case WATERMARK -> WATERMARK_KEY;
      case DROP_PREFIX -> DROP_PREFIX_KEY;
      case DROP_SUFFIX, DROP_LOG -> UNINDEXED_KEY;
    };
  }
}
