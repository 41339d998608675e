package io.sealflow.storage.feed;

import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The committed entries that follow some positions, up to the size of one chunk. */
final class EntrySpan {
  /** Large enough to amortize the work for each shard, and small enough for the processor cache. */
  private static final int MAX_ROW_COUNT = 1 << 13;

  /** Consecutive entries of a log share one range, which each reader has to receive and apply. */
  private static final int ENTRIES_PER_LOG_READ = 4;

  /** Large entries end the read of a log early, so that logs advance by similar numbers of rows. */
  private static final int ROWS_PER_LOG_READ = 1 << 10;

  /** Its multiples modulo 1 are evenly spread, so that all logs are read equally often. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private static final byte[] NO_BATCH = {};
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_ENTRY_COUNT = 1 << 13;

  /** An entry; {@code slot} is the position of its log in {@link Positions#logIndexes}. */
  private record Item(int slot, LogEntry entry, byte[] batch, int rowCount) {}

  private final Positions start;
  private final long[] endOffsets;
  private List<Item> items = new ArrayList<>();
  private final long sizeFactor;
  private final long maxRowCount;
  private long rowCount;
  private long byteCount;
  private final BitSet missingSlots = new BitSet();
  private @Nullable Span span;

  private EntrySpan(Positions start, int sizeFactor, long rowLimit) {
    maxRowCount = Math.min(rowLimit, (long) MAX_ROW_COUNT * sizeFactor);
    this.sizeFactor = sizeFactor;
    this.start = start;
    endOffsets = start.offsets().clone();
  }

  /**
   * Reads a few entries from each log, round-robin, so that a backlog advances evenly toward the
   * next step.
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
    for (int index = 0; index < activeCount; index++) {
      activeSlots[index] = (firstSlot + index) % activeCount;
    }
    while (activeCount > 0 && !span.isFull()) {
      int keptCount = 0;
      for (int index = 0; index < activeCount && !span.isFull(); index++) {
        int slot = activeSlots[index];
        if (span.readLog(logs, slot, limits[slot])) {
          activeSlots[keptCount++] = slot;
        }
      }
      activeCount = keptCount;
    }
    span.sortItemsByLog();
    return span;
  }

  /** Reads {@code ranges} of any size, each as far as this node has its entries. */
  static EntrySpan readRanges(CommittedLogs logs, LogGroup group, List<Range> ranges) {
    Positions start =
        new Positions(
            group,
            ranges.stream().mapToInt(Range::logIndex).toArray(),
            ranges.stream().mapToLong(Range::fromOffset).toArray());
    EntrySpan span = new EntrySpan(start, 1, Long.MAX_VALUE);
    for (int slot = 0; slot < ranges.size(); slot++) {
      Range range = ranges.get(slot);
      for (boolean hasEntry = true; hasEntry; ) {
        hasEntry = span.readEntry(logs, group.getLog(range.logIndex()), slot, range.toOffset());
      }
    }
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
  private boolean readLog(CommittedLogs logs, int slot, long limit) {
    LogId log = start.group().getLog(start.logIndexes()[slot]);
    long endRowCount = rowCount + ROWS_PER_LOG_READ;
    for (int count = 0;
        count < ENTRIES_PER_LOG_READ && rowCount < endRowCount && !isFull();
        count++) {
      if (!readEntry(logs, log, slot, limit)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false at {@code limit}, or if this node lacks the entry. */
  private boolean readEntry(CommittedLogs logs, LogId log, int slot, long limit) {
    if (endOffsets[slot] >= limit) {
      return false;
    }
    LogEntry entry = logs.readCommitted(log, endOffsets[slot]);
    if (entry == null) {
      missingSlots.set(slot);
    } else {
      addEntry(slot, entry);
    }
    return entry != null;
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

  Span getSpan() {
    if (span == null) {
      long[] steps = items.stream().mapToLong(EntrySpan::getCompletedStep).toArray();
      span = new Span(start.group(), start.logIndexes(), start.offsets(), endOffsets, steps);
    }
    return span;
  }

  /** Passes on the log index and offset of each entry at which a log ended before its limit. */
  void forEachMissingEntry(BiConsumer<Integer, Long> action) {
    missingSlots.stream()
        .forEach(slot -> action.accept(start.logIndexes()[slot], endOffsets[slot]));
  }

  /** Returns whether a limit was reached, so that more entries may be waiting. */
  boolean isFull() {
    return rowCount >= maxRowCount
        || byteCount >= MAX_BYTES * sizeFactor
        || items.size() >= MAX_ENTRY_COUNT;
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

  /**
   * Returns by entry index how many of the rows stem from that entry.
   *
   * @param inputRows the first {@code selectedCount} are ascending indexes into the span's rows
   */
  int[] countRowsByEntry(int[] inputRows, int selectedCount) {
    int[] counts = new int[items.size()];
    int entryEndRow = 0;
    int next = 0;
    for (int index = 0; index < counts.length; index++) {
      entryEndRow += items.get(index).rowCount;
      int first = next;
      while (next < selectedCount && inputRows[next] < entryEndRow) {
        next++;
      }
      counts[index] = next - first;
    }
    return counts;
  }

  private void addEntry(int slot, LogEntry entry) {
    byte[] batch = NO_BATCH;
    if (entry instanceof LogEntry.Events events) {
      batch = events.batch();
    } else if (entry instanceof LogEntry.Rows rows) {
      batch = rows.batch();
    }
    int entryRowCount = batch.length == 0 ? 0 : EncodedBatch.readRowCount(batch);
    items.add(new Item(slot, entry, batch, entryRowCount));
    endOffsets[slot]++;
    rowCount += entryRowCount;
    byteCount += FeedChunk.getSizeBytes(entry);
  }

  private static long getCompletedStep(Item item) {
    return item.entry instanceof LogEntry.StepComplete marker ? marker.step() : 0;
  }
}
