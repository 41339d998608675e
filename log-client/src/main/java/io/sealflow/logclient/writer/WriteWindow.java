package io.sealflow.logclient.writer;

import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A writer's entries that have an offset but are not yet committed. */
final class WriteWindow {
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final long MAX_BYTES = 4 << 20;

  private final List<LogEntry> entries = new ArrayList<>();
  private final @Nullable SealSpec seal;
  private long committedOffset;
  private ProducerState committedState;
  private long byteCount;

  /** Covers the uncommitted entries too, which are still in the CPU cache when they are added. */
  private EventTimeBound eventTimes;

  WriteWindow(long startOffset, ProducerState startState, @Nullable SealSpec seal) {
    this.seal = seal;
    committedOffset = startOffset;
    committedState = startState;
    eventTimes = startState.eventTimes();
  }

  long add(LogEntry entry) {
    entries.add(entry);
    eventTimes = eventTimes.addEntry(entry, seal);
    byteCount += EntrySizes.estimateBytes(entry);
    return getNextOffset() - 1;
  }

  /** Commits the entries below {@code offset}; returns whether the committed offset advanced. */
  boolean commit(long offset) {
    if (offset <= committedOffset) {
      return false;
    }
    List<LogEntry> committed = entries.subList(0, (int) (offset - committedOffset));
    for (LogEntry entry : committed) {
      committedState = committedState.apply(entry);
      byteCount -= EntrySizes.estimateBytes(entry);
    }
    committedState = committedState.addEventTimes(eventTimes);
    committed.clear();
    committedOffset = offset;
    return true;
  }

  /** Adds a region that was sealed before the window's first entry. */
  void addMarks(SealMap region) {
    committedState = committedState.addMarks(region);
  }

  LogEntry getEntry(long offset) {
    return entries.get((int) (offset - committedOffset));
  }

  boolean hasCapacity() {
    return entries.size() < MAX_ENTRY_COUNT && byteCount < MAX_BYTES;
  }

  long getByteCount() {
    return byteCount;
  }

  long getCommittedOffset() {
    return committedOffset;
  }

  ProducerState getCommittedState() {
    return committedState;
  }

  long getNextOffset() {
    return committedOffset + entries.size();
  }
}
