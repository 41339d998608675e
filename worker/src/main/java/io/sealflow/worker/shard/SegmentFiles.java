package io.sealflow.worker.shard;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Reads and writes the immutable files of output that waits for its log.
 *
 * <pre>
 * file: checksum(4) hashSum(8) Segment
 * </pre>
 */
public final class SegmentFiles {
  /** The contents of one file. */
  public record Segment(List<LogEntry> entries) {}

  private static final RecordCodec<Segment> CODEC = RecordCodec.of(Segment.class);
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private SegmentFiles() {}

  public static void writeFile(Disk directory, String name, List<LogEntry> entries, long hashSum) {
    byte[] bytes = CODEC.encode(new Segment(entries));
    try (DiskFile file = directory.openFile(name)) {
      file.write(
          0,
          ByteBuffer.allocate(HEADER_BYTES)
              .putInt(Checksums.computeCrc32c(bytes))
              .putLong(hashSum)
              .flip());
      file.write(HEADER_BYTES, ByteBuffer.wrap(bytes));
    }
  }

  public static long readHashSum(Disk directory, String name) {
    try (DiskFile file = directory.openFile(name)) {
      return readHeader(file).getLong(Integer.BYTES);
    }
  }

  /** Throws {@link CorruptFileException} if the checksum does not match. */
  public static List<LogEntry> readEntries(Disk directory, String name) {
    try (DiskFile file = directory.openFile(name)) {
      byte[] bytes = new byte[Math.toIntExact(Math.max(0, file.getSize() - HEADER_BYTES))];
      file.read(HEADER_BYTES, ByteBuffer.wrap(bytes));
      if (bytes.length == 0 || readHeader(file).getInt(0) != Checksums.computeCrc32c(bytes)) {
        throw new CorruptFileException(name, 0);
      }
      return CODEC.decode(bytes).entries;
    }
  }

  private static ByteBuffer readHeader(DiskFile file) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(0, header);
    return header;
  }
}
