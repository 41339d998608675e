package io.sealflow.worker.arrival;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue of the output that follows the {@link OutputDifference} and does not fit its memory. It
 * is stored in numbered, immutable files, which a checkpoint lists as spill files.
 *
 * <pre>
 * file: checksum(4) Segment
 * </pre>
 */
public final class SpilledOutput {
  /** The contents of one file. */
  public record Segment(List<LogEntry> entries) {}

  private static final RecordCodec<Segment> CODEC = RecordCodec.of(Segment.class);

  private final Disk directory;
  private final String prefix;
  private final BooleanSupplier hasSpillSpace;
  private final Queue<String> fileNames = new ArrayDeque<>();

  /** The newest output, which is in no file yet. */
  private final List<PendingOutput> tail = new ArrayList<>();

  private long tailRowCount;
  private long tailBytes;
  private long nextFileNumber;
  private long removalCount;

  public SpilledOutput(Disk directory, LogId log, BooleanSupplier hasSpillSpace) {
    this.directory = directory;
    this.hasSpillSpace = hasSpillSpace;
    prefix = "output-" + log.group().index() + "-";
  }

  boolean isEmpty() {
    return fileNames.isEmpty() && tail.isEmpty();
  }

  boolean hasDiskSpace() {
    return hasSpillSpace.getAsBoolean();
  }

  /** Appends {@code output}, and ends a file at {@code fileRowCount} rows or {@code fileBytes}. */
  void addOutput(PendingOutput output, long fileRowCount, long fileBytes) {
    tail.add(output);
    tailRowCount += output.getCount();
    tailBytes += output.getBytes();
    if (tailRowCount >= fileRowCount || tailBytes >= fileBytes) {
      writeTail();
    }
  }

  /** Removes the output of the oldest file, or else the tail. */
  List<PendingOutput> removeOldest() {
    removalCount++;
    String name = fileNames.peek();
    if (name == null) {
      return removeTail();
    }
    List<PendingOutput> outputs =
        readFile(name).entries.stream().map(PendingOutput::ofEntry).toList();
    fileNames.remove();
    return outputs;
  }

  /**
   * Returns a test that is false until the present output has been removed, and from then on is the
   * one that {@code nextBarrier} creates.
   */
  BooleanSupplier createLoadBarrier(Supplier<BooleanSupplier> nextBarrier) {
    long endCount = removalCount + fileNames.size() + (tail.isEmpty() ? 0 : 1);
    return new BooleanSupplier() {
      private @Nullable BooleanSupplier next;

      @Override
      public boolean getAsBoolean() {
        if (next == null && removalCount >= endCount) {
          next = nextBarrier.get();
        }
        return next != null && next.getAsBoolean();
      }
    };
  }

  /** Afterwards, {@link #getFileNames} holds all output. */
  void writeTail() {
    if (tail.isEmpty()) {
      return;
    }
    byte[] bytes =
        CODEC.encode(new Segment(removeTail().stream().map(PendingOutput::toEntry).toList()));
    String name = prefix + nextFileNumber++;
    try (DiskFile file = directory.openFile(name)) {
      file.write(0, ByteBuffer.allocate(Integer.BYTES).putInt(0, Checksums.computeCrc32c(bytes)));
      file.write(Integer.BYTES, ByteBuffer.wrap(bytes));
    }
    fileNames.add(name);
  }

  List<String> getFileNames() {
    return List.copyOf(fileNames);
  }

  /** Takes over its own files among those of a checkpoint. */
  void adoptFiles(List<String> checkpointNames) {
    checkpointNames.stream()
        .filter(name -> name.startsWith(prefix))
        .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
        .sorted()
        .forEach(
            number -> {
              fileNames.add(prefix + number);
              nextFileNumber = number + 1;
            });
  }

  private List<PendingOutput> removeTail() {
    List<PendingOutput> outputs = List.copyOf(tail);
    tail.clear();
    tailRowCount = 0;
    tailBytes = 0;
    return outputs;
  }

  private Segment readFile(String name) {
    try (DiskFile file = directory.openFile(name)) {
      ByteBuffer checksum = ByteBuffer.allocate(Integer.BYTES);
      byte[] bytes = new byte[Math.toIntExact(Math.max(0, file.getSize() - Integer.BYTES))];
      file.read(0, checksum);
      file.read(Integer.BYTES, ByteBuffer.wrap(bytes));
      if (bytes.length == 0 || checksum.getInt(0) != Checksums.computeCrc32c(bytes)) {
        throw new CorruptFileException(name, 0);
      }
      return CODEC.decode(bytes);
    }
  }
}
