package io.sealflow.storage.journal;

import io.sealflow.protocol.id.LogMap;
import java.util.function.Consumer;

/** Recycles a journal's oldest file, after copying its live records if space requires it. */
final class JournalCompactor {
  private static final long MAX_COPIED_BYTES_PER_CALL = 4 << 20;

  private final JournalFiles files;
  private final GroupCommitter committer;
  private final LogMap<LogIndex> indexes;
  private final JournalSpace space;
  private final Consumer<JournalRecord> copier;
  private boolean recycling;

  /** {@code copier} moves a live record from its file to the queue of {@code committer}. */
  JournalCompactor(
      JournalFiles files,
      GroupCommitter committer,
      LogMap<LogIndex> indexes,
      JournalSpace space,
      Consumer<JournalRecord> copier) {
    this.files = files;
    this.committer = committer;
    this.indexes = indexes;
    this.space = space;
    this.copier = copier;
  }

  void reclaimOldestFile() {
    JournalFile oldest = files.getOldestFullFile();
    if (recycling || oldest == null) {
      return;
    }
    if (space.needsCompaction(oldest)) {
      copyLiveRecords(oldest);
    }
    if (oldest.liveBytes == 0) {
      recycling = true;
      committer.sync(() -> files.recycleOldestFile(this::finishRecycling));
    }
  }

  private void finishRecycling() {
    recycling = false;
    space.measureUsage();
    reclaimOldestFile();
  }

  private void copyLiveRecords(JournalFile file) {
    while (file.liveBytes > 0 && committer.getQueuedBytes() < MAX_COPIED_BYTES_PER_CALL) {
      JournalRecord record = file.findLiveRecord(file.compactedCount++, indexes);
      if (record != null) {
        copier.accept(record);
      }
    }
  }
}
