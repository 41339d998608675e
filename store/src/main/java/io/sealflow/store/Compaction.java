package io.sealflow.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent runs into one, in slices. Each finished file replaces its key range in the inputs
 * at once, so the merge needs little additional disk space, and a restart keeps its progress.
 */
final class Compaction {
  private final RunDirectory directory;
  private final List<Run> inputs;
  private final Run output = new Run();
  private final int hashOffset;
  private final boolean includesOldestRun;
  private @Nullable MergingCursor cursor;
  private @Nullable RunFileWriter writer;
  private boolean isComplete;

  Compaction(RunDirectory directory, List<Run> inputs, int hashOffset, boolean includesOldestRun) {
    this.directory = directory;
    this.inputs = inputs;
    this.hashOffset = hashOffset;
    this.includesOldestRun = includesOldestRun;
  }

  Run getOutput() {
    return output;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Merges entries of about {@code byteCount} bytes. Returns false if the disk has no space. */
  boolean mergeSlice(int byteCount, long expiredTime) {
    if (cursor == null) {
      if (!directory.hasSpaceForCompaction(
          Math.min(getInputBytes(), RunFileWriter.MAX_FILE_BYTES))) {
        return false;
      }
      cursor =
          new MergingCursor(
              inputs.stream()
                  .<EntryCursor>map(run -> new RunCursor(run, Keys.FIRST, hashOffset))
                  .toList());
    }
    for (int remainingBytes = byteCount; remainingBytes > 0 && cursor != null; ) {
      Entry entry = cursor.readNextEntry();
      if (entry == null) {
        commitOutput();
        inputs.forEach(run -> run.deleteRange(Keys.FIRST, null, directory));
        isComplete = true;
      } else {
        remainingBytes -= entry.end - entry.start;
        copyEntry(entry, expiredTime);
      }
    }
    return true;
  }

  private void copyEntry(Entry entry, long expiredTime) {
    if (entry.expiryTime > expiredTime) {
      writeEntry(entry);
    } else if (!includesOldestRun) {
      Entry tombstone = new Entry();
      tombstone.readEntry(Entry.encodeEntry(entry.copyKey(), Keys.FIRST, Entry.DELETED), 0);
      writeEntry(tombstone);
    }
  }

  private void writeEntry(Entry entry) {
    if (writer == null) {
      long entryCount = inputs.stream().mapToLong(Run::getEntryCount).sum();
      writer =
          new RunFileWriter(
              directory,
              Math.ceilDiv(
                  entryCount, Math.ceilDiv(getInputBytes(), RunFileWriter.MAX_FILE_BYTES)));
    }
    writer.addEntry(entry);
    if (writer.isFull()) {
      commitOutput();
    }
  }

  private long getInputBytes() {
    return inputs.stream().mapToLong(Run::getSizeBytes).sum();
  }

  /** Ends the current file. The runs may then change until the next slice. */
  void commitOutput() {
    cursor = null;
    if (writer != null) {
      Extent extent = writer.finishFile();
      writer = null;
      output.addExtent(extent);
      inputs.forEach(run -> run.deleteRange(Keys.FIRST, extent.to().bytes, directory));
    }
  }

  /** Deletes the unfinished file. */
  void discardOutput() {
    cursor = null;
    if (writer != null) {
      writer.deleteFile();
      writer = null;
    }
  }
}
