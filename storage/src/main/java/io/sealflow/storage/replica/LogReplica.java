package io.sealflow.storage.replica;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.Checkpoint;
import io.sealflow.protocol.log.LogMessages.CopyStatus;
import io.sealflow.protocol.log.LogMessages.FetchEntries;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.storage.journal.Journal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part of one written log. The journal tags each entry with its writer's epoch, and an
 * entry belongs to the log only if the segment at its offset has that epoch. Commitment is learned
 * only from the writer and from the controllers' record, never from the tails of peers.
 *
 * <p>An entry of a restricted writer also has to be compared before it is served; see {@link
 * EntryComparator}.
 */
final class LogReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReplica.class);

  private static final LogEntry LOST_ENTRY = new LogEntry.Mark(SealMap.EMPTY);
  private static final long NOT_SERVED = Long.MIN_VALUE;
  static final long MAX_FETCH_BYTES = 256 << 10;
  private static final int MAX_FETCH_ENTRY_COUNT = 4096;

  // The interval bounds the entries that a restart reads to rebuild the tail. It grows with the
  // size of the checkpoint, which scattered marks make large.
  private static final int MIN_CHECKPOINT_INTERVAL_ENTRIES = 128;
  private static final int MAX_CHECKPOINT_INTERVAL_ENTRIES = 1024;
  private static final int CHECKPOINT_BYTES_PER_ENTRY = 8;

  final LogId log;
  private final int nodeId;
  private final Journal journal;
  private final CommitListeners listeners;
  private final ClusterMetadata metadata;

  /** By segment number, the offset below which none of the segment's entries is missing. */
  private final Map<Long, Long> verifiedOffsets = new HashMap<>();

  /** By epoch of a restricted writer, the first offset that has not been compared. */
  private final Map<Long, Long> comparedOffsets;

  private CommitEvidence evidence = CommitEvidence.NONE;

  private boolean hasUnsavedComparison;
  private long truncationOffset;
  private WrittenLog record;
  private boolean isOpen;

  /** Whether no entry below the tail is missing. The tail's advance keeps that true. */
  private boolean isComplete;

  private @Nullable SegmentTail tail;
  private long committedOffset;
  private long savedCheckpointOffset;
  private int checkpointIntervalEntries = MIN_CHECKPOINT_INTERVAL_ENTRIES;
  private long recoveryTarget;
  private int unsyncedFetchCount;

  /** The longest tail of this epoch before a roll or the loss of an entry, or 0. */
  private long longestTailOffset;

  LogReplica(
      LogId log, int nodeId, Journal journal, ClusterMetadata metadata, CommitListeners listeners) {
    this.listeners = listeners;
    this.metadata = metadata;
    this.log = log;
    this.nodeId = nodeId;
    this.journal = journal;

    record = WrittenLog.createEmpty(log);
    comparedOffsets = ReplicaAttachment.loadComparedOffsets(journal, log);
  }

  WrittenLog getRecord() {
    return record;
  }

  /** Returns null unless this node is a replica of the open segment. */
  @Nullable SegmentTail getTail() {
    return tail;
  }

  /** Returns false while the log is closed or being recovered. */
  boolean isOpen() {
    return isOpen;
  }

  long getCommittedOffset() {
    return committedOffset;
  }

  /** Adopts {@code newRecord} if it is newer than the present one. */
  void applyRecord(WrittenLog newRecord) {
    if (newRecord.version() <= record.version()) {
      return;
    }
    resumeVerification();
    if (newRecord.epoch() != record.epoch()) {
      recoveryTarget = 0;
      evidence = CommitEvidence.NONE;
    }
    record = newRecord;
    isOpen = record.status() == WrittenLog.Status.OPEN;
    verifiedOffsets.keySet().retainAll(record.segments().stream().map(Segment::number).toList());
    Segment open = record.getOpenSegment();
    if (open == null && record.baseOffset() < committedOffset) {
      LOGGER.error(
          "Data loss: log {} ends at offset {}, below its committed offset {}",
          log,
          record.baseOffset(),
          committedOffset);
      committedOffset = record.baseOffset();
    }
    if (open == null || open.indexOfNode(nodeId) < 0) {
      tail = null;
    } else if (tail == null || tail.segment.number() != open.number()) {
      // A roll can end a segment below entries that this node has acknowledged.
      longestTailOffset =
          tail != null && tail.epoch == open.epoch()
              ? Math.max(longestTailOffset, tail.getOffset())
              : 0;
      tail = loadTail(open);
    }
    commitEntries(record.baseOffset());
  }

  /** Takes note that the entries below {@code offset} are committed. */
  void commitEntries(long offset) {
    long previousOffset = committedOffset;
    committedOffset = Math.max(committedOffset, offset);
    if (tail != null) {
      long comparedOffset = Math.min(getComparedOffset(tail.epoch), tail.getOffset());
      committedOffset = Math.max(committedOffset, evidence.getCommittedOffset());
      long marksOffset = tail.getMarksOffset();
      tail.commitEntries(Math.min(committedOffset, comparedOffset));
      if (tail.getMarksOffset() > marksOffset) {
        listeners.recordMark();
      }
      if (tail.getCheckpointOffset() >= savedCheckpointOffset + checkpointIntervalEntries) {
        saveAttachment();
      }
    }
    if (committedOffset > previousOffset) {
      listeners.recordCommit(log);
    }
  }

  void addEvidence(long epoch, CommitEvidence added) {
    if (epoch == record.epoch()) {
      evidence = evidence.union(added);
      commitEntries(committedOffset);
    }
  }

  CommitEvidence getEvidence() {
    return evidence;
  }

  /** Returns the state at {@code offset}, or null unless the uncommitted entries lead to it. */
  @Nullable ProducerState computeState(SegmentTail openTail, long offset) {
    SegmentTail prefix = createTail(openTail.segment, openTail.getCheckpoint());
    prefix.advanceOverStoredEntries(offset);
    return prefix.getOffset() == offset ? prefix.getState() : null;
  }

  void saveComparedOffsets() {
    if (hasUnsavedComparison) {
      saveAttachment();
    }
  }

  /** Returns {@link Long#MAX_VALUE} if the entries of {@code epoch} need no comparison. */
  long getComparedOffset(long epoch) {
    Long offset = needsComparison() ? comparedOffsets.get(epoch) : null;
    return offset == null ? Long.MAX_VALUE : Math.max(offset, journal.getStartOffset(log));
  }

  boolean needsComparison() {
    return !comparedOffsets.isEmpty();
  }

  /** Called before an uncompared entry of {@code epoch} is stored at or after {@code offset}. */
  void requireComparison(long epoch, long offset) {
    if (comparedOffsets.putIfAbsent(epoch, offset) == null) {
      saveAttachment();
    }
  }

  void setComparedOffset(long epoch, long offset) {
    comparedOffsets.put(epoch, offset);
    hasUnsavedComparison = true;
    commitEntries(committedOffset);
  }

  /**
   * Returns the first run of stored, uncompared entries of each epoch, and forgets finished epochs.
   */
  List<FetchEntries> findUncomparedEntries() {
    List<FetchEntries> runs = new ArrayList<>();
    for (long epoch : List.copyOf(comparedOffsets.keySet())) {
      List<Segment> segments =
          record.segments().stream()
              .filter(segment -> segment.epoch() == epoch && !isCompared(segment))
              .toList();
      Segment local =
          segments.stream()
              .filter(segment -> segment.indexOfNode(nodeId) >= 0)
              .findFirst()
              .orElse(null);
      if (segments.isEmpty()) {
        comparedOffsets.remove(epoch);
        saveAttachment();
      } else if (local != null) {
        long fromOffset = Math.max(getComparedOffset(epoch), local.startOffset());
        comparedOffsets.put(epoch, fromOffset);
        long limit = Math.min(getRequiredEnd(local), fromOffset + MAX_FETCH_ENTRY_COUNT);
        long toOffset = fromOffset;
        while (toOffset < limit && isStored(epoch, toOffset)) {
          toOffset++;
        }
        if (toOffset > fromOffset) {
          runs.add(new FetchEntries(log, epoch, fromOffset, toOffset));
        }
      }
    }
    return runs;
  }

  /**
   * Returns the entry of {@code epoch} at {@code offset}, unless it lies beyond the tail or the
   * segment.
   */
  @Nullable LogEntry readUncompared(long epoch, long offset) {
    Segment segment = record.findSegment(offset);
    return segment == null
            || segment.epoch() != epoch
            || (tail != null && offset >= tail.getOffset())
        ? null
        : readEntry(epoch, offset);
  }

  /** Overwrites an uncompared entry with the different one that a peer has compared. */
  void replaceEntry(long epoch, long offset, LogEntry entry) {
    journal.append(log, offset, epoch, entry);
    if (tail != null && offset >= tail.getCheckpointOffset()) {
      rebuildTail(tail, tail.getCheckpoint());
    }
  }

  /**
   * Ends the comparison of truncated entries, which the peer that has sent {@code checkpoint} no
   * longer holds. Its state replaces the one that they imply here.
   */
  void skipTruncatedEntries(Checkpoint checkpoint) {
    if (tail != null
        && tail.epoch == checkpoint.epoch()
        && getComparedOffset(tail.epoch) < truncationOffset) {
      if (checkpoint.offset() > tail.getCheckpointOffset()) {
        rebuildTail(tail, checkpoint);
        commitEntries(checkpoint.offset());
      }
      setComparedOffset(checkpoint.epoch(), truncationOffset);
    }
  }

  /** Deletes the entries below {@code offset}, after saving the state that they imply. */
  void truncate(long offset) {
    truncationOffset = offset;
    if (offset <= journal.getStartOffset(log)) {
      return;
    }
    commitEntries(offset);
    if (tail != null && getComparedOffset(tail.epoch) < Math.min(offset, tail.getOffset())) {
      // The checkpoint lacks these entries. They are deleted by resumeTruncation.
      return;
    }
    if (tail != null && savedCheckpointOffset < Math.min(offset, tail.getCheckpointOffset())) {
      saveAttachment();
    }
    journal.dropPrefix(log, offset);
  }

  void resumeTruncation() {
    truncate(truncationOffset);
  }

  void setRecoveryTarget(long offset) {
    recoveryTarget = offset;
  }

  @Nullable LogEntry readCommitted(long offset) {
    long epoch = findServedEpoch(offset);
    return epoch == NOT_SERVED ? null : readEntry(epoch, offset);
  }

  boolean containsCommitted(long offset) {
    long epoch = findServedEpoch(offset);
    return epoch != NOT_SERVED && isStored(epoch, offset);
  }

  /** Returns the epoch of {@code offset}, or NOT_SERVED unless it is committed and compared. */
  private long findServedEpoch(long offset) {
    if (offset >= committedOffset || (tail != null && offset >= tail.getOffset())) {
      return NOT_SERVED;
    }
    Segment segment =
        tail != null && offset >= tail.startOffset ? tail.segment : record.findSegment(offset);
    long epoch = segment == null ? NOT_SERVED : segment.epoch();
    return offset < getComparedOffset(epoch) ? epoch : NOT_SERVED;
  }

  /** Returns false if {@link #findGap} is sure to find nothing. */
  boolean mayHaveGap() {
    return !isComplete || (tail != null && tail.getOffset() < getTargetOffset());
  }

  /** Returns the next entries that this node should hold but lacks, the open segment's first. */
  @Nullable FetchEntries findGap() {
    long targetOffset = getTargetOffset();
    if (tail != null
        && tail.getOffset() < targetOffset
        && (tail.getViolation() == null || hasRejectedEntry(tail))) {
      return createFetch(tail.segment, tail.getOffset(), targetOffset);
    }
    if (isComplete) {
      return null;
    }
    for (Segment segment : record.segments()) {
      if (segment.indexOfNode(nodeId) >= 0) {
        long missingOffset = findMissingOffset(segment);
        if (missingOffset < getRequiredEnd(segment)) {
          return createFetch(segment, missingOffset, getRequiredEnd(segment));
        }
      }
    }
    isComplete = true;
    return null;
  }

  /**
   * Returns whether this node durably holds every entry that it may have acknowledged or knows to
   * be committed. In an open segment that lists an earlier start, it cannot know what it has
   * acknowledged until a roll or a recovery records the segment's end.
   */
  boolean isRepaired(long incarnation) {
    return (tail == null || hasIntactTail(incarnation))
        && unsyncedFetchCount == 0
        && findGap() == null
        && record.segments().stream()
            .allMatch(
                segment ->
                    !segment.hasEnd() || segment.indexOfNode(nodeId) < 0 || isCompared(segment));
  }

  /** Returns the first run of entries that this node lacks in a closed segment, or null. */
  LogMessages.@Nullable Gap findClosedGap() {
    for (Segment segment : isComplete ? List.<Segment>of() : record.segments()) {
      if (segment.hasEnd() && segment.indexOfNode(nodeId) >= 0) {
        long fromOffset = findMissingOffset(segment);
        long toOffset = fromOffset;
        long journalEndOffset = journal.getEndOffset(log);
        while (toOffset < segment.endOffset() && !isStored(segment.epoch(), toOffset)) {
          toOffset = toOffset < journalEndOffset ? toOffset + 1 : segment.endOffset();
        }
        if (toOffset > fromOffset) {
          return new LogMessages.Gap(log, segment.number(), fromOffset, toOffset);
        }
      }
    }
    return null;
  }

  /** Returns whether this node holds every untruncated entry of a closed segment. */
  boolean hasCompleteSegment(long segmentNumber) {
    return record.segments().stream()
        .anyMatch(
            segment ->
                segment.number() == segmentNumber
                    && isCompared(segment)
                    && findMissingOffset(segment) >= segment.endOffset());
  }

  /**
   * Takes note that the journal has lost the entry at {@code offset}. An uncommitted entry may have
   * no other copy, so the tail returns to it, and is untrusted until it has grown again.
   */
  void handleLostEntry(long offset) {
    isComplete = false;
    verifiedOffsets.clear();
    if (tail != null && offset >= tail.getCheckpointOffset() && offset < tail.getOffset()) {
      rebuildTail(tail, tail.getCheckpoint());
    }
  }

  private void rebuildTail(SegmentTail previous, Checkpoint checkpoint) {
    longestTailOffset = Math.max(longestTailOffset, previous.getOffset());
    tail = createTail(previous.segment, checkpoint);
    tail.advanceOverStoredEntries();
  }

  private SegmentTail createTail(Segment segment, Checkpoint checkpoint) {
    var created = new SegmentTail(log, segment, nodeId, record.baseState(), journal, metadata);
    created.restoreCheckpoint(checkpoint);
    return created;
  }

  private boolean isCompared(Segment segment) {
    return segment.hasEnd() && getComparedOffset(segment.epoch()) >= segment.endOffset();
  }

  /** Returns whether the entry at the tail is invalid after entries that will not be replaced. */
  private boolean hasRejectedEntry(SegmentTail openTail) {
    return openTail.getViolation() != null
        && getComparedOffset(openTail.epoch) >= openTail.getOffset();
  }

  /**
   * Returns whether the tail is sure to hold all that this node has acknowledged in its segment.
   */
  boolean hasIntactTail(long incarnation) {
    return tail != null && tail.incarnation == incarnation && !hasShortenedTail();
  }

  /** Returns whether the tail is shorter than this start of the node may have acknowledged. */
  boolean hasShortenedTail() {
    return tail != null && tail.getOffset() < longestTailOffset;
  }

  /** Reads the first requested entry, and further ones while {@code hasReadTime} is true. */
  FetchedEntries serveFetch(FetchEntries request, long incarnation, BooleanSupplier hasReadTime) {
    List<LogEntry> entries = new ArrayList<>();
    long byteCount = 0;
    for (long offset = request.fromOffset();
        offset < request.toOffset()
            && byteCount < MAX_FETCH_BYTES
            && (entries.isEmpty() || hasReadTime.getAsBoolean());
        offset++) {
      LogEntry entry = readEntry(request.epoch(), offset);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      byteCount += EntrySizes.estimateBytes(entry);
    }
    boolean truncated = request.fromOffset() < journal.getStartOffset(log);
    CopyStatus status =
        new CopyStatus(
            getComparedOffset(request.epoch()),
            record.epoch() == request.epoch() ? evidence.confirmedOffset() : 0,
            tail != null && tail.epoch == request.epoch() ? tail.getOffset() : 0,
            hasIntactTail(incarnation),
            record.epoch() > request.epoch());
    return new FetchedEntries(
        request, entries, truncated && tail != null ? tail.getCheckpoint() : null, status);
  }

  /** Stores a peer's entries; returns whether any of them was missing. */
  boolean storeFetched(FetchedEntries reply) {
    boolean progressed = false;
    Checkpoint checkpoint = reply.checkpoint();
    if (tail != null && checkpoint != null) {
      resumeVerification();
      long previousOffset = tail.getOffset();
      tail.restoreCheckpoint(checkpoint);
      if (tail.getOffset() > previousOffset) {
        saveAttachment();
        commitEntries(checkpoint.offset());
        tail.advanceOverStoredEntries();
        progressed = true;
      }
    }
    long offset = reply.request().fromOffset();
    for (LogEntry entry : reply.entries()) {
      long epoch = reply.request().epoch();
      if (offset >= reply.status().comparedOffset() && !isStored(epoch, offset)) {
        requireComparison(epoch, offset);
      }
      progressed |= storeFetchedEntry(epoch, offset++, entry);
    }
    commitEntries(committedOffset);
    if (progressed) {
      unsyncedFetchCount++;
      journal.sync(() -> unsyncedFetchCount--);
    }
    return progressed;
  }

  private boolean storeFetchedEntry(long epoch, long offset, LogEntry entry) {
    Segment segment = record.findSegment(offset);
    if (segment == null || segment.epoch() != epoch) {
      return false;
    }
    if (tail != null && offset >= tail.getOffset()) {
      if (offset == tail.getOffset() && hasRejectedEntry(tail)) {
        tail.replaceRejectedEntry(entry);
      } else {
        tail.storeEntry(offset, entry);
      }
      return offset < tail.getOffset();
    }
    if (offset < journal.getStartOffset(log) || isStored(epoch, offset)) {
      return false;
    }
    journal.append(log, offset, epoch, entry);
    return true;
  }

  /** Makes {@link #findGap} check the journal again, from the present tail on. */
  private void resumeVerification() {
    if (isComplete && tail != null) {
      verifiedOffsets.put(tail.segmentNumber, tail.getOffset());
    }
    isComplete = false;
  }

  private SegmentTail loadTail(Segment segment) {
    SegmentTail loaded =
        createTail(segment, ReplicaAttachment.decode(journal.getAttachment(log)).checkpoint());
    savedCheckpointOffset = loaded.getCheckpointOffset();
    committedOffset = Math.max(committedOffset, savedCheckpointOffset);
    loaded.advanceOverStoredEntries();
    return loaded;
  }

  private void saveAttachment() {
    Checkpoint checkpoint = tail == null ? ReplicaAttachment.NO_CHECKPOINT : tail.getCheckpoint();
    savedCheckpointOffset = checkpoint.offset();
    byte[] attachment = new ReplicaAttachment(checkpoint, comparedOffsets).encode();
    journal.setAttachment(log, attachment);
    hasUnsavedComparison = false;
    checkpointIntervalEntries =
        Math.clamp(
            attachment.length / CHECKPOINT_BYTES_PER_ENTRY,
            MIN_CHECKPOINT_INTERVAL_ENTRIES,
            MAX_CHECKPOINT_INTERVAL_ENTRIES);
  }

  private long getTargetOffset() {
    return Math.max(committedOffset, recoveryTarget);
  }

  private long getRequiredEnd(Segment segment) {
    return segment.hasEnd() ? segment.endOffset() : requireNonNull(tail).getOffset();
  }

  private long findMissingOffset(Segment segment) {
    long verifiedOffset = verifiedOffsets.getOrDefault(segment.number(), segment.startOffset());
    long offset = Math.max(verifiedOffset, journal.getStartOffset(log));
    long endOffset = getRequiredEnd(segment);
    if (segment.epoch() == WrittenLog.LOST_EPOCH) {
      return Math.max(offset, endOffset);
    }
    while (offset < endOffset && isStored(segment.epoch(), offset)) {
      offset++;
    }
    verifiedOffsets.put(segment.number(), offset);
    return offset;
  }

  private FetchEntries createFetch(Segment segment, long fromOffset, long endOffset) {
    long limit = Math.min(endOffset, fromOffset + MAX_FETCH_ENTRY_COUNT);
    long toOffset = fromOffset + 1;
    while (toOffset < limit && !isStored(segment.epoch(), toOffset)) {
      toOffset++;
    }
    return new FetchEntries(log, segment.epoch(), fromOffset, toOffset);
  }

  private boolean isStored(long epoch, long offset) {
    return epoch == WrittenLog.LOST_EPOCH || journal.getTag(log, offset, -1) == epoch;
  }

  private @Nullable LogEntry readEntry(long epoch, long offset) {
    if (epoch == WrittenLog.LOST_EPOCH) {
      return LOST_ENTRY;
    }
    return isStored(epoch, offset) ? journal.read(log, offset) : null;
  }
}
