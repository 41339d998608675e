package io.sealflow.storage.feed;

import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The committed entries that follow some positions, up to the size of one chunk. */
final class EntrySpan {
  /** Large enough to amortize the work for each shard, and small enough for the processor cache. */
  private static final int MAX_ROW_COUNT = 1 << 13;

  private static final byte[] NO_BATCH = {};
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_ENTRY_COUNT = 1 << 13;

  /** An entry; {@code slot} is the position of its log in {@link Positions#logIndexes}. */
  private record Item(int slot, long offset, LogEntry entry, byte[] batch, int rowCount) {}

  private final Positions start;
  private final long[] endOffsets;
  private final List<Item> items = new ArrayList<>();
  private final long sizeFactor;
  private long rowCount;
  private long byteCount;

  private EntrySpan(Positions start, int sizeFactor) {
    this.sizeFactor = sizeFactor;
    this.start = start;
    endOffsets = start.offsets().clone();
  }

  /**
   * Reads one entry from each log in turn, so that a backlog advances evenly toward the next step.
   *
   * @param limits the offsets at which to stop
   * @param firstTurn varies the log that goes first
   * @param sizeFactor multiplies the limits on rows and bytes
   */
  static EntrySpan read(
      CommittedLogs logs, Positions start, long[] limits, long firstTurn, int sizeFactor) {
    EntrySpan span = new EntrySpan(start, sizeFactor);
    int activeCount = start.logIndexes().length;
    int[] activeSlots = new int[activeCount];
    LogId[] logIds = new LogId[activeCount];
    for (int slot = 0; slot < activeCount; slot++) {
      activeSlots[slot] = Math.floorMod(firstTurn + slot, activeCount);
      logIds[slot] = start.group().getLog(start.logIndexes()[slot]);
    }
    while (activeCount > 0 && !span.isFull()) {
      int keptCount = 0;
      for (int turn = 0; turn < activeCount && !span.isFull(); turn++) {
        int slot = activeSlots[turn];
        long offset = span.endOffsets[slot];
        LogEntry entry = offset >= limits[slot] ? null : logs.readCommitted(logIds[slot], offset);
        if (entry != null) {
          span.addEntry(slot, entry);
          activeSlots[keptCount++] = slot;
        }
      }
      activeCount = keptCount;
    }
    span.items.sort(Comparator.comparingInt(Item::slot));
    return span;
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** Returns whether a limit was reached, so that more entries may be waiting. */
  boolean isFull() {
    return rowCount >= MAX_ROW_COUNT * sizeFactor
        || byteCount >= MAX_BYTES * sizeFactor
        || items.size() >= MAX_ENTRY_COUNT;
  }

  Positions getEnd() {
    return new Positions(start.group(), start.logIndexes(), endOffsets);
  }

  List<LogEntry> getEntries() {
    return items.stream().map(Item::entry).toList();
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the encoded batches that have rows. */
  List<byte[]> getBatches() {
    List<byte[]> batches = new ArrayList<>(items.size());
    for (Item item : items) {
      if (item.rowCount > 0) {
        batches.add(item.batch);
      }
    }
    return batches;
  }

  /** Returns one range for each log that advanced. */
  List<Range> getLogRanges() {
    long[] completedSteps = new long[endOffsets.length];
    for (Item item : items) {
      completedSteps[item.slot] = Math.max(completedSteps[item.slot], getCompletedStep(item));
    }
    List<Range> ranges = new ArrayList<>();
    for (int slot = 0; slot < endOffsets.length; slot++) {
      long startOffset = start.offsets()[slot];
      if (endOffsets[slot] > startOffset) {
        ranges.add(
            new Range(
                start.logIndexes()[slot], startOffset, endOffsets[slot], completedSteps[slot], 0));
      }
    }
    return ranges;
  }

  /**
   * Returns one range for each entry.
   *
   * @param inputRows the first {@code selectedCount} are ascending indexes into the span's rows
   */
  List<Range> getEntryRanges(int[] inputRows, int selectedCount) {
    List<Range> ranges = new ArrayList<>(items.size());
    int entryEndRow = 0;
    int next = 0;
    for (Item item : items) {
      entryEndRow += item.rowCount;
      int first = next;
      while (next < selectedCount && inputRows[next] < entryEndRow) {
        next++;
      }
      int logIndex = start.logIndexes()[item.slot];
      ranges.add(
          new Range(logIndex, item.offset, item.offset + 1, getCompletedStep(item), next - first));
    }
    return ranges;
  }

  private void addEntry(int slot, LogEntry entry) {
    byte[] batch = NO_BATCH;
    if (entry instanceof LogEntry.Events events) {
      batch = events.batch();
    } else if (entry instanceof LogEntry.Rows rows) {
      batch = rows.batch();
    }
    int entryRowCount = batch.length == 0 ? 0 : EncodedBatch.readRowCount(batch);
    items.add(new Item(slot, endOffsets[slot]++, entry, batch, entryRowCount));
    rowCount += entryRowCount;
    byteCount += FeedChunk.getSizeBytes(entry);
  }

  private static long getCompletedStep(Item item) {
    return item.entry instanceof LogEntry.StepComplete marker ? marker.step() : 0;
  }
}
