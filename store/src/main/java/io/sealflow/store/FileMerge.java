package io.sealflow.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the first entries of some runs into one file, on another thread. */
final class FileMerge {
  /** Bounds the duration of a merge that drops most of its entries. */
  private static final long MAX_INPUT_BYTES = 4L * RunFileWriter.MAX_FILE_BYTES;

  private static final long SPACE_CHECK_INTERVAL_BYTES = 16 << 10;

  /**
   * What replaces the entries of the inputs before {@code endKey}.
   *
   * @param file null if all were dropped
   * @param endKey null at the end of the inputs
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Result(RunFileWriter.@Nullable Result file, byte @Nullable [] endKey) {}

  private final RunDirectory directory;
  private final List<Run> inputs;
  private final int hashOffset;
  private final long expiredTime;
  private final boolean dropsTombstones;
  private final long maxFileBytes;
  private final long minFreeBytes;
  private final long fileNumber;
  private final BackgroundTask<Result> task;
  private volatile boolean isCancelled;

  /**
   * Starts to merge the present contents of {@code runs}, which may change afterwards.
   *
   * @param maxFileBytes the size of the file, if its entries are of average size
   * @param minFreeBytes the free disk space below which the file ends early, or 0
   */
  FileMerge(
      RunDirectory directory,
      List<Run> runs,
      int hashOffset,
      long expiredTime,
      boolean dropsTombstones,
      long maxFileBytes,
      long minFreeBytes) {
    this.maxFileBytes = maxFileBytes;
    this.minFreeBytes = minFreeBytes;
    this.directory = directory;
    this.hashOffset = hashOffset;
    this.expiredTime = expiredTime;
    this.dropsTombstones = dropsTombstones;
    inputs = runs.stream().map(Run::copyRun).toList();
    fileNumber = directory.allocateFileNumber();
    task = new BackgroundTask<>(directory.getExecutors().merges(), this::mergeEntries);
  }

  boolean isDone() {
    return task.isDone();
  }

  /** Waits for the merge, and releases its inputs. */
  Result awaitResult() {
    Result result = task.awaitResult();
    releaseInputs();
    if (result.file == null) {
      directory.deleteScratchFile(fileNumber);
    }
    return result;
  }

  void discardFile() {
    isCancelled = true;
    task.cancelWork();
    releaseInputs();
    directory.deleteScratchFile(fileNumber);
  }

  private void releaseInputs() {
    inputs.forEach(run -> run.releaseFiles(directory));
  }

  private Result mergeEntries() {
    MergingCursor cursor =
        new MergingCursor(
            inputs.stream()
                .<EntryCursor>map(run -> new RunCursor(run, Keys.FIRST, hashOffset))
                .toList());
    try (RunFileWriter writer =
        new RunFileWriter(directory.getDisk(), fileNumber, estimateEntryCount())) {
      long inputBytes = 0;
      long checkedBytes = 0;
      Entry entry = cursor.readNextEntry();
      while (entry != null && !writer.isFull() && inputBytes < MAX_INPUT_BYTES && !isCancelled) {
        if (minFreeBytes > 0 && inputBytes - checkedBytes >= SPACE_CHECK_INTERVAL_BYTES) {
          checkedBytes = inputBytes;
          if (directory.getDisk().getFreeBytes() < minFreeBytes) {
            break;
          }
        }
        inputBytes += entry.end - entry.start;
        if (entry.expiryTime > expiredTime) {
          writer.addEntry(entry);
        } else if (!dropsTombstones) {
          writer.addEntry(entry.expiryTime == Entry.DELETED ? entry : createTombstone(entry));
        }
        entry = cursor.readNextEntry();
      }
      return new Result(
          writer.isEmpty() ? null : writer.finishFile(), entry == null ? null : entry.copyKey());
    }
  }

  /** Divides the entries of the inputs among files of equal size. */
  private long estimateEntryCount() {
    long inputBytes = inputs.stream().mapToLong(Run::getSizeBytes).sum();
    return Math.ceilDiv(
        inputs.stream().mapToLong(Run::getEntryCount).sum(),
        Math.max(1, Math.ceilDiv(inputBytes, maxFileBytes)));
  }

  private static Entry createTombstone(Entry expired) {
    Entry tombstone = new Entry();
    tombstone.readEntry(Entry.encodeEntry(expired.copyKey(), Keys.FIRST, Entry.DELETED), 0);
    return tombstone;
  }
}
