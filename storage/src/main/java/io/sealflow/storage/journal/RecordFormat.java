package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;

/**
 * The layout of a record in a journal file, big-endian.
 *
 * <pre>
 *  0 salt of the file's current use      24 record type (2), log kind (2)
 *  8 CRC32C of bytes 12 to 51            28 log group index
 * 12 CRC32C of the payload               32 log index
 * 16 payload length                      36 offset
 * 20 position of its group commit        44 tag, followed at 52 by the payload
 * </pre>
 *
 * <p>The random salt tells a record from the stale contents of a recycled file and from payload
 * bytes that imitate one, so a scan can find the next record after a damaged one.
 */
final class RecordFormat {
  static final int HEADER_BYTES = 52;
  private static final int HEADER_CHECKSUM = 8;
  private static final int PAYLOAD_CHECKSUM = 12;
  private static final int PAYLOAD_LENGTH = 16;
  private static final int GROUP_POSITION = 20;
  private static final int TYPE = 24;

  private RecordFormat() {}

  /** Fills the header of {@code bytes}, in which the payload follows it. */
  static void writeHeader(byte[] bytes, JournalRecord record, long salt, int groupPosition) {
    ByteBuffer header =
        ByteBuffer.wrap(bytes)
            .putLong(salt)
            .putInt(0)
            .putInt(Checksums.computeCrc32c(bytes, HEADER_BYTES, record.payloadLength))
            .putInt(record.payloadLength)
            .putInt(groupPosition)
            .putShort((short) record.type.ordinal())
            .putShort((short) record.log.group().kind().ordinal())
            .putInt(record.log.group().index())
            .putInt(record.log.index())
            .putLong(record.offset)
            .putLong(record.tag);
    header.putInt(HEADER_CHECKSUM, computeHeaderChecksum(header, 0));
  }

  /** Returns whether a whole record with valid checksums starts at {@code position}. */
  static boolean isIntact(ByteBuffer source, int position, long salt) {
    if (source.limit() - position < HEADER_BYTES
        || source.getLong(position) != salt
        || source.getInt(position + HEADER_CHECKSUM) != computeHeaderChecksum(source, position)) {
      return false;
    }
    int payloadLength = source.getInt(position + PAYLOAD_LENGTH);
    return payloadLength <= source.limit() - position - HEADER_BYTES
        && source.getInt(position + PAYLOAD_CHECKSUM)
            == Checksums.computeCrc32c(source, position + HEADER_BYTES, payloadLength);
  }

  static JournalRecord readRecord(ByteBuffer source, int position) {
    ByteBuffer fields = source.slice(position + TYPE, HEADER_BYTES - TYPE);
    JournalRecord.Type type = JournalRecord.Type.values()[fields.getShort()];
    LogGroup group = new LogGroup(LogGroup.Kind.values()[fields.getShort()], fields.getInt());
    return new JournalRecord(
        type,
        group.getLog(fields.getInt()),
        fields.getLong(),
        fields.getLong(),
        source.getInt(position + PAYLOAD_LENGTH));
  }

  /** Returns the position below which the file was durable when the record was written. */
  static int readGroupPosition(ByteBuffer source, int position) {
    return source.getInt(position + GROUP_POSITION);
  }

  private static int computeHeaderChecksum(ByteBuffer source, int position) {
    return Checksums.computeCrc32c(
        source, position + PAYLOAD_CHECKSUM, HEADER_BYTES - PAYLOAD_CHECKSUM);
  }
}
