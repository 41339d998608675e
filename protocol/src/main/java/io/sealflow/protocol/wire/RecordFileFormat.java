package io.sealflow.protocol.wire;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a file with one record: the format version, the record, and a checksum of both.
 */
public record RecordFileFormat<T>(Class<T> type, int version) {
  /** A file channel copies each write into native memory. */
  private static final int WRITE_BYTES = 1 << 20;

  public byte[] encode(T value) {
    return encodeInto(new WireWriter(), value).toByteArray();
  }

  /** Writes a large record with one buffer, if it has at most {@code expectedBytes}. */
  public void write(T value, int expectedBytes, OutputStream output) throws IOException {
    WireWriter writer = encodeInto(new WireWriter(expectedBytes), value);
    for (int offset = 0; offset < writer.size(); offset += WRITE_BYTES) {
      output.write(writer.getBuffer(), offset, Math.min(WRITE_BYTES, writer.size() - offset));
    }
  }

  private WireWriter encodeInto(WireWriter writer, T value) {
    writer.writeByte(version);
    RecordCodec.of(type).encode(value, writer);
    int checksum = Checksums.computeCrc32c(writer.getBuffer(), 0, writer.size());
    writer.writeRaw(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array(), 0, Integer.BYTES);
    return writer;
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
