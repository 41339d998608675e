package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.Position;
import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.bytes.WireWriter;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The contents of a Ratis snapshot file: a state, and commands that follow it. Commands are counted
 * across generations.
 *
 * @param origin the position of the log from which the generation was founded
 * @param originCommandCount the number of commands in that log
 * @param state the result of the first {@code stateCommandCount} commands; empty if that is 0
 */
public record History(
    Position origin,
    long originCommandCount,
    long stateCommandCount,
    byte[] state,
    List<byte[]> commands) {
  static final History EMPTY = new History(Position.EMPTY, 0, 0, new byte[0], List.of());

  private static final int FORMAT_VERSION = 1;

  long getCommandCount() {
    return stateCommandCount + commands.size();
  }

  /** Writes the file atomically: the format version, this record, and a CRC-32C of both. */
  void writeFile(Path file) throws IOException {
    WireWriter writer = new WireWriter();
    writer.writeByte(FORMAT_VERSION);
    RecordCodec.of(History.class).encode(this, writer);
    // Ratis's AtomicFileOutputStream would publish the partial file after a failed write.
    DurableFiles.replaceFile(
        file,
        ByteBuffer.allocate(writer.size() + Integer.BYTES)
            .put(writer.getBuffer(), 0, writer.size())
            .putInt(Checksums.computeCrc32c(writer.getBuffer(), 0, writer.size()))
            .array());
  }

  /**
   * Reads a file.
   *
   * @throws IOException if it is damaged
   * @throws WireFormatException if it is intact but has an unknown format version
   */
  static History readFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length - Integer.BYTES;
    if (length < 1
        || ByteBuffer.wrap(bytes).getInt(length) != Checksums.computeCrc32c(bytes, 0, length)) {
      throw new IOException(file + " has a wrong checksum");
    }
    WireReader reader = new WireReader(bytes, 0, length);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new WireFormatException(
          "%s has format version %d, but this release reads only version %d"
              .formatted(file, version, FORMAT_VERSION));
    }
    return RecordCodec.of(History.class).decode(reader);
  }
}
