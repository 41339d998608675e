package io.sealflow.worker.computed;

import io.sealflow.worker.computed.ComputedLogMessages.Vote;
import io.sealflow.worker.shard.OutputPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What one peer's votes say about the local copy of a computed log. */
final class PeerVotes {
  private static final int MAX_DEFERRED_COUNT = 256;

  /** A peer votes in each tick, at a phase of its own. */
  private static final int MAX_SILENT_TICKS = 2;

  /** Votes beyond the local end, by end offset. */
  private final Map<Long, Vote> deferredVotes = new HashMap<>();

  private long matchedOffset;
  private long mismatchOffset;
  private long committedOffset;
  private int silentTickCount = MAX_SILENT_TICKS;
  private @Nullable OutputPosition uncommittedEnd;
  private OptionalLong minStoredOffset = OptionalLong.empty();
  private long minJournalEndOffset = Long.MAX_VALUE;
  private long minKnownVoteOffset = Long.MAX_VALUE;
  private VoteHistory history = VoteHistory.UNVERIFIED;

  /**
   * Returns the least end of the peer's entries since this replica started, if a vote has arrived.
   * Each such end is a valid bound, and a greater one may include entries that will never be
   * committed.
   */
  OptionalLong getMinStoredOffset() {
    return minStoredOffset;
  }

  /**
   * As {@link #getMinStoredOffset}, but includes the uncommitted entries of a stopped peer, and is
   * {@link Long#MAX_VALUE} before the first vote.
   */
  long getMinJournalEndOffset() {
    return minJournalEndOffset;
  }

  /**
   * As {@link #getMinStoredOffset}, but {@link Long#MAX_VALUE} until the peer has voted with a
   * history that is not {@link VoteHistory#LOST}. A spare knows nothing of its predecessor's votes.
   */
  long getMinKnownVoteOffset() {
    return minKnownVoteOffset;
  }

  /** Returns the peer's history at the time of {@link #getMinJournalEndOffset}. */
  VoteHistory getHistory() {
    return history;
  }

  void recordCommittedOffset(long offset) {
    committedOffset = offset;
    silentTickCount = 0;
  }

  /** Returns the peer's committed offset, or {@link Long#MAX_VALUE} without a recent vote. */
  long countTick() {
    silentTickCount = Math.min(silentTickCount, MAX_SILENT_TICKS) + 1;
    return silentTickCount > MAX_SILENT_TICKS ? Long.MAX_VALUE : committedOffset;
  }

  void clearDeferredVotes() {
    deferredVotes.clear();
  }

  void recordStoredOffset(Vote vote) {
    if (history != vote.history()) {
      history = vote.history();
      minJournalEndOffset = Long.MAX_VALUE;
    }
    minJournalEndOffset =
        Math.min(minJournalEndOffset, Math.max(vote.storedOffset(), vote.committedOffset()));
    // The uncommitted entries of a stopped replica may be wrong, and so never be committed.
    long offset = vote.isStopped() ? vote.committedOffset() : vote.storedOffset();
    minStoredOffset = OptionalLong.of(Math.min(offset, minStoredOffset.orElse(Long.MAX_VALUE)));
    if (history != VoteHistory.LOST) {
      minKnownVoteOffset = Math.min(minKnownVoteOffset, offset);
    }
  }

  /** Returns the offset below which the peer durably holds the same entries. */
  long getMatchedOffset() {
    return matchedOffset;
  }

  /** Returns an offset below which the peer has a different entry, or 0. */
  long getMismatchOffset() {
    return mismatchOffset;
  }

  /** Returns, once, the end of the last matching vote if the peer had not committed it. */
  @Nullable OutputPosition pollUncommittedEnd() {
    OutputPosition position = uncommittedEnd;
    uncommittedEnd = null;
    return position;
  }

  void deferVote(Vote vote) {
    if (deferredVotes.size() < MAX_DEFERRED_COUNT) {
      deferredVotes.put(vote.end().offset(), vote);
    }
  }

  @Nullable Vote removeDeferredVote(long endOffset) {
    return deferredVotes.isEmpty() ? null : deferredVotes.remove(endOffset);
  }

  void recordMatch(Vote vote) {
    if (!vote.isStopped()) {
      matchedOffset = Math.max(matchedOffset, vote.end().offset());
      uncommittedEnd = vote.committedOffset() < vote.end().offset() ? vote.end() : null;
    }
    if (vote.end().offset() >= mismatchOffset) {
      mismatchOffset = 0;
    }
  }

  /** Returns whether the peer was not yet known to differ. */
  boolean recordMismatch(Vote vote) {
    boolean isNew = mismatchOffset == 0;
    mismatchOffset = isNew ? vote.end().offset() : Math.min(mismatchOffset, vote.end().offset());
    return isNew;
  }
}
