package io.sealflow.storage.feed;

import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The committed entries that follow some positions, up to the size of one chunk. */
final class EntrySpan {
  /** Large enough to amortize the work for each shard, and small enough for the processor cache. */
  private static final int MAX_ROW_COUNT = 1 << 13;

  /** Consecutive entries of a log share one range, which each reader has to receive and apply. */
  private static final int ENTRIES_PER_TURN = 4;

  /** Large entries end a turn early, so that logs advance by similar numbers of rows. */
  private static final int ROWS_PER_TURN = 1 << 10;

  /** Its multiples modulo 1 are evenly spread, so that all logs get equally many turns. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private static final byte[] NO_BATCH = {};
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_ENTRY_COUNT = 1 << 13;

  /** An entry; {@code slot} is the position of its log in {@link Positions#logIndexes}. */
  private record Item(int slot, long offset, LogEntry entry, byte[] batch, int rowCount) {}

  private final Positions start;
  private final long[] endOffsets;
  private List<Item> items = new ArrayList<>();
  private final long sizeFactor;
  private final long maxRowCount;
  private long rowCount;
  private long byteCount;

  private EntrySpan(Positions start, int sizeFactor, long rowLimit) {
    maxRowCount = Math.min(rowLimit, (long) MAX_ROW_COUNT * sizeFactor);
    this.sizeFactor = sizeFactor;
    this.start = start;
    endOffsets = start.offsets().clone();
  }

  /**
   * Reads a few entries from each log in turn, so that a backlog advances evenly toward the next
   * step.
   *
   * @param limits the offsets at which to stop
   * @param spanNumber varies the log that goes first
   * @param shardCount the number of shards among which the rows will be divided
   * @param rowLimit a positive row count after which no further entry is read
   */
  static EntrySpan read(
      CommittedLogs logs,
      Positions start,
      long[] limits,
      long spanNumber,
      int shardCount,
      long rowLimit) {
    EntrySpan span = new EntrySpan(start, getSizeFactor(shardCount), rowLimit);
    int activeCount = start.logIndexes().length;
    int firstSlot = (int) (spanNumber * GOLDEN_RATIO % 1 * activeCount);
    int[] activeSlots = new int[activeCount];
    for (int turn = 0; turn < activeCount; turn++) {
      activeSlots[turn] = (firstSlot + turn) % activeCount;
    }
    while (activeCount > 0 && !span.isFull()) {
      int keptCount = 0;
      for (int turn = 0; turn < activeCount && !span.isFull(); turn++) {
        int slot = activeSlots[turn];
        if (span.readTurn(logs, slot, limits[slot])) {
          activeSlots[keptCount++] = slot;
        }
      }
      activeCount = keptCount;
    }
    span.sortItemsByLog();
    return span;
  }

  /**
   * Larger spans amortize the work for each shard. Beyond four times the size they delay appends by
   * milliseconds, so they then grow more slowly.
   */
  private static int getSizeFactor(int shardCount) {
    return Math.clamp(Math.ceilDiv(shardCount, 32), Math.min(4, Math.ceilDiv(shardCount, 4)), 8);
  }

  /** Returns whether the log may have further entries below {@code limit}. */
  private boolean readTurn(CommittedLogs logs, int slot, long limit) {
    LogId log = start.group().getLog(start.logIndexes()[slot]);
    long endRowCount = rowCount + ROWS_PER_TURN;
    for (int count = 0; count < ENTRIES_PER_TURN && rowCount < endRowCount && !isFull(); count++) {
      LogEntry entry = endOffsets[slot] < limit ? logs.readCommitted(log, endOffsets[slot]) : null;
      if (entry == null) {
        return false;
      }
      addEntry(slot, entry);
    }
    return true;
  }

  /** A counting sort: an entry's position follows from the ranges of the logs. */
  private void sortItemsByLog() {
    int[] positions = new int[endOffsets.length];
    for (int slot = 1; slot < positions.length; slot++) {
      positions[slot] =
          positions[slot - 1] + (int) (endOffsets[slot - 1] - start.offsets()[slot - 1]);
    }
    Item[] sorted = new Item[items.size()];
    for (Item item : items) {
      sorted[positions[item.slot]++] = item;
    }
    items = Arrays.asList(sorted);
  }

  int getEntryCount() {
    return items.size();
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** Returns whether a limit was reached, so that more entries may be waiting. */
  boolean isFull() {
    return rowCount >= maxRowCount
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
