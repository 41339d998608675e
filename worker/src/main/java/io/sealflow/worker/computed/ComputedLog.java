package io.sealflow.worker.computed;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.Hashes;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.computed.ComputedLogMessages.RepairReply;
import io.sealflow.worker.computed.ComputedLogMessages.Vote;
import io.sealflow.worker.shard.Cycles;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's copy of a log that all replicas compute independently. An entry is committed when
 * this replica and a peer hold it durably with the same running hash.
 *
 * <p>The journal's contents are not trusted after a start. Beyond the checkpoint, the replica votes
 * only for entries that it has computed again, and only once it holds all retained entries below.
 */
final class ComputedLog implements OutputLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ComputedLog.class);

  private final ComputedLogs owner;
  private final ShardContext context;
  private final Journal journal;
  private final LogId log;
  private final OutputPosition start;
  private final long storedOffsetAtStart;
  private final int decisionCount;
  private final LogRepair repair;
  private final boolean isOnOrderedCycle;

  /**
   * A bound of the entries that had been delivered at the latest restore point from which the
   * cluster was restored, or 0. The archive may lack the last of them, and a log may never reach
   * it.
   */
  private final long restoredEndOffset;

  private final Map<Integer, PeerVotes> votesByPeer = new TreeMap<>();

  /** The entries that follow {@link #end}; null for a log that has ended. */
  private final @Nullable SpilledEntries spilled;

  private OutputPosition end;
  private OutputPosition durableEnd;
  private long committedOffset;

  /** The bytes that have been appended since the whole log was last durable. */
  private long unsyncedBytes;

  private boolean isComplete;
  private boolean hasRecovered;

  /** Whether the committed entries have included all that both peers, live or not, had stored. */
  private boolean hasCoveredPeers;

  private boolean isStopped;
  private boolean hasDiverged;

  /** The end of the journal's entries at a sync after the stop, or 0. */
  private long syncedStoredOffset;

  /** See {@link #compareStoredEntries}. */
  private long agreedStoredOffset;

  /** Whether all peers had voted recently, and none was ahead, at the last tick. */
  private boolean hasReachedPeers;

  /** Resumes at {@code start}, which is committed. */
  ComputedLog(
      ComputedLogs owner,
      ShardContext context,
      Journal journal,
      LogId log,
      OutputPosition start,
      @Nullable SpilledEntries spilled) {
    this.spilled = spilled;
    this.owner = owner;
    this.context = context;
    this.journal = journal;
    this.log = log;
    this.start = start;
    decisionCount = context.getPoisonDecisions().size();
    storedOffsetAtStart =
        Math.max(journal.getEndOffset(log), context.metadata().getTruncationOffset(log));
    repair = new LogRepair(context, journal, log);
    ArchiveRestore restore = ArchiveRestore.findLatest(context.metadata());
    restoredEndOffset = restore == null ? 0 : restore.getEndOffsets().getOrDefault(log, 0L);
    isOnOrderedCycle =
        context.getStage().mode().isOrdered()
            && Cycles.containsOutput(context.topology(), log.group());
    end = start;
    durableEnd = start;
    committedOffset = start.offset();
    isComplete = start.offset() == 0;
    onTick();
  }

  @Override
  public void appendRows(Batch rows) {
    addEntry(new LogEntry.Rows(BatchCodec.encode(rows)));
  }

  @Override
  public void appendMarker(long step) {
    addEntry(new LogEntry.StepComplete(step));
  }

  /** The journal keeps entries in the heap until the engine's call returns to the event loop. */
  private void addEntry(LogEntry entry) {
    if (isStopped) {
      return;
    }
    if (hasQueuedEntries() || (hasLargeUnsyncedSuffix() && journal.isFull(log, end.offset()))) {
      Objects.requireNonNull(spilled).addEntry(entry);
    } else {
      appendEntry(entry);
    }
  }

  private boolean hasLargeUnsyncedSuffix() {
    return unsyncedBytes >= SpilledEntries.FILE_BYTES;
  }

  private long getQueuedEntryCount() {
    return spilled == null ? 0 : spilled.getEntryCount();
  }

  @Override
  public boolean hasQueuedEntries() {
    return getQueuedEntryCount() > 0;
  }

  /** A log on a cycle waits only for the disk, for the reason of {@link #hasReserve}. */
  @Override
  public boolean loadSpilledOutput() {
    if (!hasQueuedEntries()
        || isStopped
        || (journal.isFull(log, end.offset())
            && !canRestoreEntry()
            && (!isOnOrderedCycle || hasLargeUnsyncedSuffix()))) {
      return false;
    }
    Objects.requireNonNull(spilled).removeOldest().forEach(this::appendEntry);
    return true;
  }

  /** Only a cycle itself can free its log, and to do that it must write, also beyond the budget. */
  @Override
  public boolean hasCredit() {
    return journal.hasCredit(log, end.offset())
        || ((isOnOrderedCycle || isRecomputing()) && !journal.isFull(log, end.offset()))
        || (isOnOrderedCycle && journal.hasReserve(Journal.ReserveUse.ORDERED_CYCLE))
        || canRestoreEntry();
  }

  /**
   * A consumer whose cursor lies before the restored end opens only once it has compared that
   * entry, and only its commit may be able to free the journal.
   */
  private boolean canRestoreEntry() {
    return end.offset() < restoredEndOffset
        && journal.hasReserve(Journal.ReserveUse.RECOVERY_OF_COMMITTED_ENTRIES);
  }

  /** A log on a cycle is truncated only after a checkpoint, which needs the end of the cut. */
  @Override
  public boolean hasReserve() {
    return isOnOrderedCycle || !journal.isFull(log, end.offset()) || canRestoreEntry();
  }

  @Override
  public boolean isCycleFull() {
    return isOnOrderedCycle && !journal.hasCredit(log, end.offset());
  }

  /** Stored entries are replaced, and may be committed only once they are computed again. */
  @Override
  public boolean isRecomputing() {
    return end.offset() < journal.getEndOffset(log);
  }

  @Override
  public BooleanSupplier createCommitBarrier() {
    long endOffset = end.offset() + getQueuedEntryCount();
    return () -> committedOffset >= endOffset;
  }

  @Override
  public long getCommittedOffset() {
    return committedOffset;
  }

  /** Readers may also have the entries that {@link #compareStoredEntries} has found committed. */
  long getReadableOffset() {
    return Math.max(committedOffset, agreedStoredOffset);
  }

  @Override
  public OutputPosition getPosition() {
    return end;
  }

  @Override
  public boolean isComplete() {
    return isComplete && !repair.hasCorruptEntry(committedOffset);
  }

  @Override
  public long getPeerStoredOffset() {
    List<VoteHistory> histories = votesByPeer.values().stream().map(PeerVotes::getHistory).toList();
    // The other voter of a lost entry must be among the peers, and its disk must be current.
    if ((owner.getVoteHistory(log) == VoteHistory.LOST || histories.contains(VoteHistory.LOST))
        && !histories.stream().allMatch(VoteHistory.COMPLETE::equals)) {
      return Long.MAX_VALUE;
    }
    long peerOffset =
        votesByPeer.values().stream()
            .mapToLong(PeerVotes::getMinJournalEndOffset)
            .max()
            .orElse(Long.MAX_VALUE);
    return Math.max(peerOffset, restoredEndOffset);
  }

  /**
   * Returns whether later entries may have been delivered if this disk is a copy: by the replicas
   * from before a restore, or with the vote of a peer that has been silent or has been replaced
   * since this start.
   */
  boolean mayPrecedeDeliveredEntries() {
    hasCoveredPeers =
        hasCoveredPeers
            || (!votesByPeer.isEmpty()
                && votesByPeer.values().stream()
                    .allMatch(votes -> votes.getMinKnownVoteOffset() <= getReadableOffset()));
    return committedOffset < restoredEndOffset || !hasCoveredPeers;
  }

  @Override
  public long getRepairedEntryCount() {
    return repair.getEntryCount();
  }

  @Override
  public boolean hasUnresolvedMismatch() {
    return votesByPeer.values().stream()
        .anyMatch(votes -> votes.getMismatchOffset() > committedOffset);
  }

  @Override
  public void stop() {
    isStopped = true;
    if (spilled != null) {
      spilled.close();
    }
  }

  @Override
  public void close() {
    stop();
    owner.removeLog(log, this);
  }

  Set<Integer> getPeerNodes() {
    return votesByPeer.keySet();
  }

  /**
   * Returns whether entries beyond the committed offset may have been committed before this replica
   * started. Each of those is stored on two replicas, so the ends that they report bound them.
   */
  boolean isRecovering() {
    hasRecovered = hasRecovered || hasReachedStoredOffsets();
    return isStopped || !hasRecovered;
  }

  boolean isUpToDate() {
    return hasReachedPeers && !isRecovering();
  }

  boolean isStoppedAfterRecovery() {
    return isRecovering() && hasRecovered;
  }

  /** States that no entry beyond the start has ever been committed. */
  void markRecovered() {
    hasRecovered = true;
    hasCoveredPeers = true;
  }

  Vote createVote() {
    return createVote(isStopped ? end : (isComplete ? durableEnd : start));
  }

  /**
   * Returns a vote for the end of a peer that is behind, or null. That peer cannot compare a later
   * vote, so while it pauses it would never commit its entries, and never install its checkpoint.
   */
  @Nullable Vote pollVoteForPeerEnd(int nodeId) {
    PeerVotes votes = votesByPeer.get(nodeId);
    OutputPosition peerEnd = votes == null ? null : votes.pollUncommittedEnd();
    return peerEnd != null && !isStopped && isComplete && peerEnd.offset() < durableEnd.offset()
        ? createVote(peerEnd)
        : null;
  }

  private Vote createVote(OutputPosition position) {
    return new Vote(
        log,
        position,
        committedOffset,
        journal.getEndOffset(log),
        isStopped,
        owner.getVoteHistory(log),
        decisionCount,
        offersStoredEntries() ? journal.getTag(log, syncedStoredOffset - 1, 0) : 0);
  }

  private boolean isStoppedInReplay() {
    return isStopped && isComplete && !hasDiverged && isRecomputing();
  }

  private boolean offersStoredEntries() {
    return isStoppedInReplay() && syncedStoredOffset == journal.getEndOffset(log);
  }

  /**
   * Two replicas that have stopped in their replay cannot compute their later entries again, but
   * never replace them either. Those that both hold durably with one hash are therefore committed.
   */
  private void compareStoredEntries(Vote vote) {
    long offset = vote.storedOffset();
    if (offersStoredEntries()
        && vote.storedHash() != 0
        && vote.decisionCount() == decisionCount
        && offset > getReadableOffset()
        && journal.getTag(log, offset - 1, 0) == vote.storedHash()) {
      agreedStoredOffset = offset;
      owner.recordCommit(log);
    }
  }

  /** The peer may have lost the entries for which it has voted, and cannot learn of these votes. */
  void onPeerRestart(int nodeId) {
    PeerVotes votes = votesByPeer.get(nodeId);
    if (votes != null) {
      votes.clearDeferredVotes();
    }
  }

  void onDurable(OutputPosition position) {
    durableEnd = position;
    unsyncedBytes = position.offset() == end.offset() ? 0 : unsyncedBytes;
    updateCommittedOffset();
    if (hasQueuedEntries() && !isStopped) {
      context.listener().onReady();
    }
  }

  void onVote(int nodeId, Vote vote, boolean isSentAfterStart) {
    PeerVotes votes = votesByPeer.get(nodeId);
    if (votes != null && isSentAfterStart) {
      votes.recordCommittedOffset(vote.committedOffset());
      votes.recordStoredOffset(vote);
      compareStoredEntries(vote);
    }
    if (votes == null || isStopped) {
      return;
    }
    if (vote.end().offset() > end.offset()) {
      votes.deferVote(vote);
    } else {
      compareVote(nodeId, votes, vote);
    }
  }

  void onRepairReply(RepairReply reply) {
    repair.onReply(reply, committedOffset);
  }

  void onCorruption(long offset) {
    repair.onCorruption(offset);
  }

  void onTick() {
    List<Integer> peers = context.getPeerNodes();
    votesByPeer.keySet().retainAll(peers);
    peers.forEach(nodeId -> votesByPeer.computeIfAbsent(nodeId, _ -> new PeerVotes()));
    hasReachedPeers = true;
    for (PeerVotes votes : votesByPeer.values()) {
      hasReachedPeers &= votes.countTick() <= committedOffset;
    }
    long truncationOffset = context.metadata().getTruncationOffset(log);
    if (truncationOffset > journal.getStartOffset(log)) {
      journal.dropPrefix(log, truncationOffset);
    }
    repair.onTick(committedOffset);
    if (isStoppedInReplay() && !offersStoredEntries()) {
      long storedOffset = journal.getEndOffset(log);
      journal.sync(() -> syncedStoredOffset = storedOffset);
    }
    if (!isComplete && repair.findMissingOffset(start.offset()) == start.offset()) {
      journal.sync(
          () -> {
            isComplete = true;
            updateCommittedOffset();
          });
    }
  }

  private boolean hasReachedStoredOffsets() {
    boolean hasPeerOffset = false;
    for (Map.Entry<Integer, PeerVotes> peer : votesByPeer.entrySet()) {
      OptionalLong storedOffset = peer.getValue().getMinStoredOffset();
      if (storedOffset.isPresent()
          ? storedOffset.getAsLong() > committedOffset
          : context.metadata().isLive(peer.getKey())) {
        return false;
      }
      hasPeerOffset |= storedOffset.isPresent();
    }
    return hasPeerOffset && committedOffset >= storedOffsetAtStart;
  }

  static OutputPosition computeNextPosition(OutputPosition position, LogEntry entry) {
    long entryHash =
        entry instanceof LogEntry.StepComplete marker
            ? -marker.step()
            : Hashes.hashBytes(((LogEntry.Rows) entry).batch());
    return new OutputPosition(
        position.offset() + 1,
        Hashes.combine(position.hash(), entryHash),
        position.getRecordEndOrDefault().addEntry(position.offset(), entry));
  }

  private void appendEntry(LogEntry entry) {
    if (isStopped) {
      return;
    }
    long offset = end.offset();
    OutputPosition next = computeNextPosition(end, entry);
    long hash = next.hash();
    if (journal.getTag(log, offset, hash) != hash) {
      // The stored entry may have been delivered, so it is never replaced.
      owner.recordMismatch();
      reportDivergence("entry " + offset + " differs from the one computed before the restart");
      return;
    }
    journal.append(log, offset, hash, entry);
    end = next;
    unsyncedBytes += EntrySizes.estimateBytes(entry);
    owner.requestSync(this);
    votesByPeer.forEach(
        (nodeId, votes) -> {
          Vote vote = votes.removeDeferredVote(offset + 1);
          if (vote != null && !isStopped) {
            compareVote(nodeId, votes, vote);
          }
        });
  }

  private void compareVote(int nodeId, PeerVotes votes, Vote vote) {
    long offset = vote.end().offset();
    if (offset != end.offset() && !journal.contains(log, offset - 1)) {
      return;
    }
    long hash = offset == end.offset() ? end.hash() : journal.getTag(log, offset - 1, 0);
    if (hash == vote.end().hash()) {
      votes.recordMatch(vote);
      updateCommittedOffset();
      return;
    }
    if (vote.decisionCount() != decisionCount) {
      // One of the two has processed a skipped record, and will discard that output.
      return;
    }
    if (votes.recordMismatch(vote)) {
      owner.recordMismatch();
      LOGGER.warn(
          "{}: log {} differs on node {} below offset {}",
          context.getDescription(),
          log,
          nodeId,
          offset);
    }
    if (vote.committedOffset() >= offset && offset > committedOffset) {
      // The other two replicas hold the log, and a restart can compute these entries again.
      journal.dropSuffix(log, committedOffset);
      reportDivergence("the other two replicas committed different entries below offset " + offset);
    } else if (votesByPeer.values().stream().allMatch(peer -> peer.getMismatchOffset() > 0)) {
      reportDivergence("neither other replica has the same entries below offset " + offset);
    }
  }

  private void reportDivergence(String detail) {
    hasDiverged = true;
    stop();
    context.listener().onDiverged(log, detail);
  }

  private void updateCommittedOffset() {
    if (isStopped || !isComplete) {
      return;
    }
    long previousOffset = committedOffset;
    for (PeerVotes votes : votesByPeer.values()) {
      committedOffset =
          Math.max(committedOffset, Math.min(durableEnd.offset(), votes.getMatchedOffset()));
    }
    if (committedOffset > previousOffset) {
      owner.recordCommit(log);
    }
  }
}
