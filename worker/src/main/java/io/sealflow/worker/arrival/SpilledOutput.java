package io.sealflow.worker.arrival;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.shard.SegmentFiles;
import io.sealflow.worker.shard.SpillSpaceException;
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
 */
public final class SpilledOutput {
  /** One engine call can emit any amount, and a full disk would end the node. */
  private static final long MIN_FREE_BYTES = 64 << 20;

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
  private long hashSum;

  public SpilledOutput(Disk directory, LogId log, BooleanSupplier hasSpillSpace) {
    this.directory = directory;
    this.hasSpillSpace = hasSpillSpace;
    prefix = "output-" + log.group().index() + "-";
  }

  boolean isEmpty() {
    return fileNames.isEmpty() && tail.isEmpty();
  }

  long getHashSum() {
    return hashSum;
  }

  boolean hasDiskSpace() {
    return hasSpillSpace.getAsBoolean();
  }

  /**
   * Appends {@code output}, and ends a file at {@code fileRowCount} rows or {@code fileBytes}.
   * Throws, which stops only this shard, if that file would leave less than {@link
   * #MIN_FREE_BYTES}.
   */
  void addOutput(PendingOutput output, long fileRowCount, long fileBytes) {
    tail.add(output);
    hashSum += output.getHashSum();
    tailRowCount += output.getCount();
    tailBytes += output.getBytes();
    if (tailRowCount >= fileRowCount || tailBytes >= fileBytes) {
      if (directory.getFreeBytes() - tailBytes < MIN_FREE_BYTES) {
        throw new SpillSpaceException(
            "its output would leave less than %d bytes of free disk space"
                .formatted(MIN_FREE_BYTES),
            () -> directory.getFreeBytes() - tailBytes >= 2 * MIN_FREE_BYTES);
      }
      writeTail();
    }
  }

  /** Removes the output of the oldest file, or else the tail. */
  List<PendingOutput> removeOldest() {
    removalCount++;
    String name = fileNames.peek();
    List<PendingOutput> outputs =
        name == null
            ? removeTail()
            : SegmentFiles.readEntries(directory, name).stream()
                .map(PendingOutput::ofEntry)
                .toList();
    fileNames.poll();
    hashSum -= sumHashes(outputs);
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
    long tailHashSum = sumHashes(tail);
    String name = prefix + nextFileNumber++;
    SegmentFiles.writeFile(
        directory, name, removeTail().stream().map(PendingOutput::toEntry).toList(), tailHashSum);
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
              hashSum += SegmentFiles.readHashSum(directory, prefix + number);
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

  private static long sumHashes(List<PendingOutput> outputs) {
    return outputs.stream().mapToLong(PendingOutput::getHashSum).sum();
  }
}
