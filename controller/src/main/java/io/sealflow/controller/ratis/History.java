package io.sealflow.controller.ratis;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.controller.ratis.RatisMessages.Position;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.wire.RecordFileFormat;
import java.io.IOException;
import java.io.OutputStream;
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
  private static final int MAX_FRAMING_BYTES = 256;
  private static final RecordFileFormat<History> FORMAT =
      new RecordFileFormat<>(History.class, FORMAT_VERSION);

  long getCommandCount() {
    return stateCommandCount + commands.size();
  }

  /** Writes the file atomically. */
  void writeFile(Path file) throws IOException {
    // Ratis's AtomicFileOutputStream would publish the partial file after a failed write.
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (OutputStream output = Files.newOutputStream(temporaryFile)) {
      FORMAT.write(this, state.length + MAX_FRAMING_BYTES, output);
    }
    DurableFiles.moveFile(temporaryFile, file);
  }

  /**
   * Reads a file.
   *
   * @throws IOException if it is damaged
   * @throws WireFormatException if it is intact but has an unknown format version
   */
  static History readFile(Path file) throws IOException {
    History history = FORMAT.decode(Files.readAllBytes(file), file.toString());
    if (history == null) {
      throw new IOException(file + " has a wrong checksum");
    }
    return history;
  }
}
