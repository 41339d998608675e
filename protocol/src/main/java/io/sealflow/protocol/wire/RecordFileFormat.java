package io.sealflow.protocol.wire;

import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.bytes.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a file with one record: the format version, the record, and a checksum of both.
 */
public record RecordFileFormat<T>(Class<T> type, int version) {
  public byte[] encode(T value) {
    WireWriter writer = new WireWriter();
    writer.writeByte(version);
    RecordCodec.of(type).encode(value, writer);
    return ByteBuffer.allocate(writer.size() + Integer.BYTES)
        .put(writer.getBuffer(), 0, writer.size())
        .putInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.size()))
        .array();
  }

  /**
   * Returns the record, or null if {@code bytes} are damaged.
   *
   * @throws WireFormatException if they are intact but have another version
   */
  public @Nullable T decode(byte[] bytes, String fileName) {
    int length = bytes.length - Integer.BYTES;
    if (length < 1
        || ByteBuffer.wrap(bytes).getInt(length) != Checksums.computeCrc32c(bytes, 0, length)) {
      return null;
    }
    WireReader reader = new WireReader(bytes, 0, length);
    int storedVersion = reader.readByte();
    if (storedVersion != version) {
      throw new WireFormatException(
          "%s has format version %d, but this release reads only version %d"
              .formatted(fileName, storedVersion, version));
    }
    return RecordCodec.of(type).decode(reader);
  }
}
