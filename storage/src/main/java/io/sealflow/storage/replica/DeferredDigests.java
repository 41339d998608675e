package io.sealflow.storage.replica;

import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The digests of a {@link SegmentTail}'s states. Only a checkpoint or a recovery reads them, and a
 * merge copies all ranges, so entries are applied in batches (journal/append-cost.md).
 */
final class DeferredDigests {
  /** Bounds the heap of a log's committed entries that have not been applied. */
  private static final int MAX_DEFERRED_EVENT_COUNT = 4096;

  private static final int MAX_BATCH_ENTRY_COUNT = 64;
  private static final int CACHE_LINE_BYTES = 64;
  private static final LogEntry EMPTY_MARK = new LogEntry.Mark(SealMap.EMPTY);

  /** The entries from {@link #appliedOffset} to the tail, without their rows. */
  private final List<LogEntry> entries = new ArrayList<>();

  private ProducerState appliedState;
  private long appliedOffset;

  /** The events that have been added since the last batch. */
  private long eventCount;

  /** Consumes the loads of {@link #prefetchHashes}, so that the compiler keeps them. */
  int prefetchSink;

  DeferredDigests(long offset, ProducerState state) {
    appliedOffset = offset;
    appliedState = state;
  }

  /** Loads what {@link #addEntry} reads, and returns an arbitrary number. */
  int prefetchEntries() {
    return entries.isEmpty() || entries.getLast() == null ? 0 : 1;
  }

  /** Adds the entry at the tail, which has no rows. */
  void addEntry(LogEntry entry) {
    // A mark has no digests, and its region can be large.
    entries.add(entry instanceof LogEntry.Mark ? EMPTY_MARK : entry);
    if (entry instanceof LogEntry.Events events && events.digests() != null) {
      eventCount += events.digests().getEventCount();
    }
  }

  /** Applies the entries below {@code committedOffset} if there are enough for a batch. */
  void applyFullBatches(long committedOffset) {
    if (eventCount >= MAX_DEFERRED_EVENT_COUNT
        || committedOffset - appliedOffset >= MAX_BATCH_ENTRY_COUNT) {
      applyCommittedEntries(committedOffset);
    }
  }

  /** Returns {@code state} with the digests at {@code committedOffset}. */
  ProducerState addCommittedDigests(ProducerState state, long committedOffset) {
    applyCommittedEntries(committedOffset);
    return state.withDigestsOf(appliedState);
  }

  /** Returns {@code state} with the digests at the tail. */
  ProducerState addTailDigests(ProducerState state) {
    return state.withDigestsOf(computeState(entries));
  }

  private void applyCommittedEntries(long committedOffset) {
    if (committedOffset > appliedOffset) {
      List<LogEntry> committed = entries.subList(0, (int) (committedOffset - appliedOffset));
      appliedState = computeState(committed);
      appliedOffset = committedOffset;
      committed.clear();
      eventCount = 0;
    }
  }

  private ProducerState computeState(List<LogEntry> prefix) {
    ProducerState state = appliedState;
    for (int from = 0; from < prefix.size(); from += MAX_BATCH_ENTRY_COUNT) {
      int to = Math.min(prefix.size(), from + MAX_BATCH_ENTRY_COUNT);
      List<LogEntry> batch = prefix.subList(from, to);
      prefetchHashes(batch);
      state = state.applyDigests(batch);
    }
    return state;
  }

  /** The entries have left the processor cache, and only independent loads overlap their misses. */
  private void prefetchHashes(List<LogEntry> batch) {
    byte[][] hashArrays = new byte[batch.size()][];
    int count = 0;
    int sum = 0;
    for (LogEntry entry : batch) {
      if (entry instanceof LogEntry.Events events && events.digests() != null) {
        hashArrays[count] = events.digests().hashes();
        sum += hashArrays[count++].length + events.digests().requestStarts().length;
      }
    }
    for (int index = 0; index < count; index++) {
      byte[] hashes = hashArrays[index];
      for (int position = 0; position < hashes.length; position += CACHE_LINE_BYTES) {
        sum += hashes[position];
      }
    }
    prefetchSink = sum;
  }
}
