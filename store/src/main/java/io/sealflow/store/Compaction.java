package io.sealflow.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent runs into one, a file at a time. Each finished file replaces its key range in the
 * inputs at once, so the merge needs little additional disk space, and a restart keeps its
 * progress.
 */
final class Compaction {
  /** On a disk with space for this many files, a merge need not watch the free space. */
  private static final int MAX_CONCURRENT_MERGE_COUNT = 64;

  private final RunDirectory directory;
  private final List<Run> inputs;
  private final Run output = new Run();
  private final int hashOffset;
  private final boolean includesOldestRun;
  private @Nullable FileMerge merge;

  /** The deletions since the start of {@link #merge}, which its file still lacks. */
  private final List<Consumer<Run>> missedDeletions = new ArrayList<>();

  Compaction(RunDirectory directory, List<Run> inputs, int hashOffset, boolean includesOldestRun) {
    this.directory = directory;
    this.inputs = inputs;
    this.hashOffset = hashOffset;
    this.includesOldestRun = includesOldestRun;
  }

  Run getOutput() {
    return output;
  }

  boolean includesOldestRun() {
    return includesOldestRun;
  }

  boolean isComplete() {
    return inputs.stream().allMatch(run -> run.getExtents().isEmpty());
  }

  /** Returns whether {@link #finishFile} must come next. */
  boolean hasStartedFile() {
    return merge != null;
  }

  /** Returns whether {@link #finishFile} would wait. */
  boolean isMerging() {
    return merge != null && !merge.isDone();
  }

  /** Returns false if the disk has no space. */
  boolean startFile(long expiredTime) {
    long inputBytes = sumInputBytes(Run::getSizeBytes);
    long maxFileBytes =
        CompactionPolicy.chooseFileBytes(
            inputBytes + output.getSizeBytes(), directory.getDisk().getFreeBytes());
    long fileBytes = Math.min(inputBytes, maxFileBytes);
    if (!directory.hasSpaceForCompaction(fileBytes)) {
      fileBytes = Math.min(sumInputBytes(Run::estimateLiveBytes), maxFileBytes);
    }
    if (hasPublishedInput()
        ? directory.hasSpaceUntilCheckpoint(fileBytes)
        : directory.hasSpaceForCompaction(fileBytes)) {
      // The merges of other stores and nodes may have been granted the same space.
      long minFreeBytes =
          directory.hasSpaceForCompaction(MAX_CONCURRENT_MERGE_COUNT * fileBytes)
              ? 0
              : directory.getDisk().getFreeBytes() - fileBytes;
      merge =
          new FileMerge(
              directory,
              inputs,
              hashOffset,
              expiredTime,
              includesOldestRun,
              maxFileBytes,
              minFreeBytes);
    }
    return merge != null;
  }

  private boolean hasPublishedInput() {
    return inputs.stream()
        .flatMap(run -> run.getExtents().stream().limit(1))
        .anyMatch(extent -> extent.file().isPublished);
  }

  private long sumInputBytes(ToLongFunction<Run> runBytes) {
    return inputs.stream().mapToLong(runBytes).sum();
  }

  /** Replaces a key range of the inputs by the started file, if there is one. */
  void finishFile() {
    if (merge == null) {
      return;
    }
    FileMerge.Result result = merge.awaitResult();
    merge = null;
    if (result.file() != null) {
      output.addExtent(directory.installFile(result.file()));
      missedDeletions.forEach(deletion -> deletion.accept(output));
    }
    missedDeletions.clear();
    inputs.forEach(run -> run.deleteRange(Keys.FIRST, result.endKey(), directory));
  }

  /** Records a {@code deletion} that has been applied to all runs. */
  void recordDeletion(Consumer<Run> deletion) {
    if (merge != null) {
      missedDeletions.add(deletion);
    }
  }

  void discardFile() {
    if (merge != null) {
      merge.discardFile();
      merge = null;
    }
  }
}
