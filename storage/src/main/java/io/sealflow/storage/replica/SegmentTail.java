package io.sealflow.storage.replica;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages.Checkpoint;
import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MarkArchive;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.MarkPruner;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.storage.journal.Journal;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A replica's position in the open segment of a log. The tail is the end of the contiguous, valid
 * entries. Entries that arrive beyond a gap are stored at once, but count only when the tail
 * reaches them.
 */
final class SegmentTail {
  private static final byte[] NO_BATCH = {};
  private static final LogEntry NO_ROWS = new LogEntry.Rows(NO_BATCH);

  /** More than a producer resends between two reports to the controllers. */
  private static final int MAX_RECENT_MARK_COUNT = 128;

  /** The marks of a state can be large, so only this many uncommitted ones keep theirs. */
  private static final int MAX_UNCOMMITTED_STATE_COUNT = 8;

  /** An entry from {@link #checkpointOffset} to the tail, without its rows. */
  private static final class UncommittedEntry {
    final LogEntry entry;

    /** The state after the entry, or null if its commit has to compute that again. */
    final @Nullable ProducerState state;

    @Nullable UncommittedEntry next;

    UncommittedEntry(LogEntry entry, @Nullable ProducerState state) {
      this.entry = entry;
      this.state = state;
    }
  }

  final Segment segment;

  // Copies from the segment. An append finds the cache cold, so it reads few objects.
  final long segmentNumber;
  final long epoch;
  final long startOffset;

  /** The start of this node that the segment lists. */
  final long incarnation;

  private final LogId log;
  private final Journal journal;
  private final ClusterMetadata metadata;
  private final MarkPruner pruner = new MarkPruner();

  private @Nullable UncommittedEntry firstUncommitted;
  private @Nullable UncommittedEntry lastUncommitted;
  private final Deque<MarkPosition> recentMarks = new ArrayDeque<>();
  private long rowCountSinceMark;
  private long tailOffset;
  private long tailMarksOffset;

  // The digests of this state and of checkpointState are stale; those of `digests` replace them.
  private ProducerState tailState;
  private DeferredDigests digests;

  private long checkpointOffset;
  private ProducerState checkpointState = ProducerState.INITIAL;
  private long marksOffset;
  private @Nullable String violation;

  SegmentTail(
      LogId log,
      Segment segment,
      int nodeId,
      ProducerState startState,
      Journal journal,
      ClusterMetadata metadata) {
    this.log = log;
    this.segment = segment;
    this.journal = journal;
    this.metadata = metadata;

    segmentNumber = segment.number();
    epoch = segment.epoch();
    startOffset = segment.startOffset();
    incarnation = segment.replicas().get(segment.indexOfNode(nodeId)).incarnation();
    tailOffset = startOffset;
    tailMarksOffset = startOffset;
    tailState = startState;
    digests = new DeferredDigests(tailOffset, tailState);
    commitAllEntries();
  }

  /** Stores an entry of this segment unless it is a duplicate or, at the tail, invalid. */
  void storeEntry(long offset, LogEntry entry) {
    if (offset < getOffset() || violation != null) {
      return;
    }
    if (!isStored(offset)
        && (offset == getOffset()
            ? acceptEntry(entry)
            : validateEntry(offset, entry).violation() == null)) {
      journal.append(log, offset, epoch, entry);
    }
    advanceOverStoredEntries();
  }

  /** Stores a peer's entry instead of the one that was rejected at the tail, if it is valid. */
  void replaceRejectedEntry(LogEntry entry) {
    long offset = tailOffset;
    if (acceptEntry(entry)) {
      journal.append(log, offset, epoch, entry);
      advanceOverStoredEntries();
    }
  }

  void advanceOverStoredEntries() {
    advanceOverStoredEntries(Long.MAX_VALUE);
  }

  void advanceOverStoredEntries(long endOffset) {
    while (violation == null && getOffset() < endOffset && isStored(getOffset())) {
      LogEntry entry = journal.read(log, getOffset());
      if (entry == null || !acceptEntry(entry)) {
        return;
      }
    }
  }

  /** Moves the tail to {@code checkpoint} if that belongs to this segment and is ahead. */
  void restoreCheckpoint(Checkpoint checkpoint) {
    if (checkpoint.epoch() == segment.epoch() && checkpoint.offset() > getOffset()) {
      tailOffset = checkpoint.offset();
      tailMarksOffset = tailOffset;
      tailState = checkpoint.state();
      digests = new DeferredDigests(tailOffset, tailState);
      commitAllEntries();
    }
  }

  /** Advances the checkpoint over the entries below {@code committedOffset}. */
  void commitEntries(long committedOffset) {
    if (committedOffset >= tailOffset) {
      commitAllEntries();
    }
    while (checkpointOffset < committedOffset && firstUncommitted != null) {
      LogEntry entry = firstUncommitted.entry;
      ProducerState state = firstUncommitted.state;
      firstUncommitted = firstUncommitted.next;
      checkpointOffset++;
      if (entry instanceof LogEntry.Mark) {
        marksOffset = checkpointOffset;
      }
      checkpointState =
          (state == null ? checkpointState.applyWithoutDigests(entry) : state)
              .addEventTimes(tailState.eventTimes());
    }
    digests.applyFullBatches(checkpointOffset);
  }

  /** Loads what the next append reads, and returns an arbitrary number. */
  long prefetchState() {
    return tailState.marks().getMaxTime()
        + tailState.eventTimes().maxTime()
        + digests.prefetchEntries()
        + (firstUncommitted == null || firstUncommitted.next == null ? 0 : 1);
  }

  long getOffset() {
    return tailOffset;
  }

  ProducerState getState() {
    return digests.addTailDigests(tailState);
  }

  /** As {@link #getState} in constant time; the digests of the result must not be used. */
  ProducerState getStateWithoutDigests() {
    return tailState;
  }

  /** The state of {@link #getCheckpoint} in constant time; its digests must not be used. */
  ProducerState getCommittedStateWithoutDigests() {
    return checkpointState;
  }

  Checkpoint getCheckpoint() {
    return new Checkpoint(
        segment.epoch(),
        checkpointOffset,
        digests.addCommittedDigests(checkpointState, checkpointOffset));
  }

  long getCheckpointOffset() {
    return checkpointOffset;
  }

  /** Returns the committed offset at which the checkpoint's marks were complete. */
  long getMarksOffset() {
    return marksOffset;
  }

  Deque<MarkPosition> getRecentMarks() {
    return recentMarks;
  }

  /** Returns why the entry at the tail was rejected, or null. The tail never passes it. */
  @Nullable String getViolation() {
    return violation;
  }

  private void commitAllEntries() {
    firstUncommitted = null;
    lastUncommitted = null;
    checkpointOffset = tailOffset;
    checkpointState = tailState;
    marksOffset = tailMarksOffset;
  }

  private void addUncommitted(LogEntry entry) {
    UncommittedEntry added =
        new UncommittedEntry(
            entry, tailOffset - checkpointOffset < MAX_UNCOMMITTED_STATE_COUNT ? tailState : null);
    if (lastUncommitted == null) {
      firstUncommitted = added;
    } else {
      lastUncommitted.next = added;
    }
    lastUncommitted = added;
    digests.addEntry(entry);
    tailOffset++;
    if (entry instanceof LogEntry.Mark) {
      tailMarksOffset = tailOffset;
    }
  }

  /** Called when {@link #tailState} includes the entry at the tail. */
  private void recordMarkPosition(LogEntry entry) {
    if (entry instanceof LogEntry.Events events && events.batch().length > 0) {
      rowCountSinceMark += EncodedBatch.readRowCount(events.batch());
    } else if (entry instanceof LogEntry.Mark) {
      long time = tailState.marks().getMinTime();
      if (time > (recentMarks.isEmpty() ? SealMap.OPEN : recentMarks.getLast().time())) {
        if (recentMarks.size() == MAX_RECENT_MARK_COUNT) {
          recentMarks.removeFirst();
        }
        recentMarks.add(new MarkPosition(time, tailOffset + 1, rowCountSinceMark));
        rowCountSinceMark = 0;
      }
    }
  }

  private boolean isStored(long offset) {
    return journal.getTag(log, offset, -1) == epoch;
  }

  /** An entry that must not follow the tail must not follow any later entry either. */
  private EntryValidator.Result validateEntry(long offset, LogEntry entry) {
    SourceClosure closure = metadata.getClosure(log);
    // An entry that a step has awaited precedes the closing of its own partitions.
    SealMap closed = offset >= closure.getOffset(log.index()) ? closure.region() : SealMap.EMPTY;
    MarkArchive archive = metadata.getMarkArchive(log);
    SealMap archived = offset >= archive.getEndOffset() ? archive.getRegion() : SealMap.EMPTY;
    ProducerState state = entry instanceof LogEntry.Digests ? getState() : tailState;
    return EntryValidator.validateEntry(findSource(), state, closed, archived, entry);
  }

  /** Returns null unless this is a producer's log. A replacement can add fields to its source. */
  private @Nullable Source findSource() {
    return log.group().kind() == LogGroup.Kind.SOURCE
        ? requireNonNull(metadata.getTopology()).sources().get(log.group().index())
        : null;
  }

  private void pruneMarks() {
    SealMap closed = metadata.getClosure(log).region();
    MarkArchive archive = metadata.getMarkArchive(log);
    SealMap pruned =
        pruner.pruneMarks(tailState.marks(), marks -> archive.omitStoredMarks(marks, closed));
    if (!pruned.equals(tailState.marks())) {
      tailState = tailState.withMarks(pruned);
      checkpointState = archive.pruneState(checkpointState, closed);
    }
  }

  private boolean acceptEntry(LogEntry entry) {
    EntryValidator.Result result = validateEntry(tailOffset, entry);
    violation = result.violation();
    if (violation == null) {
      tailState = tailState.applyWithoutDigests(entry);
      if (result.batch() != null) {
        SealSpec seal = requireNonNull(findSource()).seal();
        tailState = tailState.addEventTimes(tailState.eventTimes().addBatch(result.batch(), seal));
      }
      recordMarkPosition(entry);
      if (entry instanceof LogEntry.Mark) {
        pruneMarks();
      }
      addUncommitted(
          switch (entry) {
            case LogEntry.Events events ->
                new LogEntry.Events(
                    events.firstSequence(),
                    events.lastSequence(),
                    events.refusedSequences(),
                    events.skippedRanges(),
                    NO_BATCH,
                    events.digests());
            case LogEntry.Mark _, LogEntry.Digests _, LogEntry.Acknowledged _ -> entry;
            default -> NO_ROWS;
          });
    }
    return violation == null;
  }
}
