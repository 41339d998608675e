package io.sealflow.testkit.history;

import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Writes and reads a history: a header, then records that each have a length and a checksum. */
public final class HistoryFile implements Closeable {
  private static final int MAGIC = 0x53464849;
  private static final int VERSION = 4;

  /** Earlier versions differ only in having fewer workloads. */
  private static final int MIN_VERSION = 2;

  private static final RecordCodec<Envelope> CODEC = RecordCodec.of(Envelope.class);

  /** The encoded unit. */
  public record Envelope(HistoryRecord content) {}

  private final DataOutputStream output;

  /** Creates or replaces the file {@code path}. */
  public HistoryFile(Path path) throws IOException {
    output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), 1 << 16));
    output.writeInt(MAGIC);
    output.writeInt(VERSION);
  }

  /** Passes each record of {@code path} to {@code action}. */
  public static void readRecords(Path path, Consumer<HistoryRecord> action) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      if (input.readInt() != MAGIC) {
        throw new IOException(path + " is not a Sealflow history");
      }
      int version = input.readInt();
      if (version < MIN_VERSION || version > VERSION) {
        throw new IOException(
            "%s has format version %d, but this build reads %d to %d"
                .formatted(path, version, MIN_VERSION, VERSION));
      }
      HistoryRecord record;
      do {
        int checksum = input.readInt();
        byte[] bytes = input.readNBytes(Math.max(0, input.readInt()));
        if (bytes.length == 0 || Checksums.computeCrc32c(bytes) != checksum) {
          throw new IOException(path + " is damaged: a record's checksum does not match");
        }
        record = CODEC.decode(bytes).content();
        action.accept(record);
      } while (!(record instanceof HistoryRecord.End));
    } catch (EOFException exception) {
      throw new IOException(path + " is incomplete: it has no end record", exception);
    }
  }

  /** Appends {@code record}; may be called from any thread. */
  public void appendRecord(HistoryRecord record) {
    byte[] bytes = CODEC.encode(new Envelope(record));
    int checksum = Checksums.computeCrc32c(bytes);
    try {
      synchronized (output) {
        output.writeInt(checksum);
        output.writeInt(bytes.length);
        output.write(bytes);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
