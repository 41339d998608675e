package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogMap;
import java.util.function.Consumer;

/**
 * Reads a journal's live entries in the background, so that a corrupt one is repaired while its
 * other copies still exist.
 */
final class JournalScrubber {
  /** With a call every 100 ms, a pass over 64 GiB takes 7.3 hours. */
  private static final int BYTES_PER_CALL = 256 << 10;

  private static final int CALLS_BETWEEN_PASSES = 6000;

  private final JournalFiles files;
  private final LogMap<LogIndex> indexes;
  private final Consumer<JournalRecord> verifier;
  private int pauseCallCount = CALLS_BETWEEN_PASSES;

  /** The pass ends with this file, so that it does not follow the writer through recent entries. */
  private long lastGeneration;

  private long generation;
  private int recordIndex;
  private long passCount;

  JournalScrubber(JournalFiles files, LogMap<LogIndex> indexes, Consumer<JournalRecord> verifier) {
    this.indexes = indexes;
    this.files = files;
    this.verifier = verifier;
  }

  long getPassCount() {
    return passCount;
  }

  void scrubNextRecords() {
    if (pauseCallCount > 0) {
      if (--pauseCallCount == 0) {
        generation = JournalFile.FREE;
        lastGeneration =
            files.getUsedFiles().stream().mapToLong(file -> file.generation).max().orElse(0);
      }
      return;
    }
    long remainingBytes = BYTES_PER_CALL;
    for (JournalFile file : files.getUsedFiles()) {
      if (file.generation >= generation && file.generation <= lastGeneration) {
        recordIndex = file.generation == generation ? recordIndex : 0;
        generation = file.generation;
        remainingBytes = scrubFile(file, remainingBytes);
        if (remainingBytes <= 0) {
          return;
        }
      }
    }
    passCount++;
    pauseCallCount = CALLS_BETWEEN_PASSES;
  }

  private long scrubFile(JournalFile file, long budgetBytes) {
    long remainingBytes = budgetBytes;
    while (remainingBytes > 0 && recordIndex < file.getRecordCount()) {
      JournalRecord record = file.findLiveRecord(recordIndex++, indexes);
      if (record != null && record.type == JournalRecord.Type.ENTRY) {
        remainingBytes -= record.getSize();
        verifier.accept(record);
      }
    }
    return remainingBytes;
  }
}
