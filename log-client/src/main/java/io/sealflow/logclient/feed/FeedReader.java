package io.sealflow.logclient.feed;

import io.sealflow.protocol.feed.FeedChunk;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An open read from which its owner takes chunks when it needs them. A chunk holds its server's
 * credit until it is taken, so a backlog stays in the logs.
 *
 * <p>Arrays of offsets are indexed by log, and stand for 0 beyond their length.
 */
public interface FeedReader {
  /** Returns whether {@link #pollChunk()} may return a chunk. */
  boolean hasChunk();

  /** Returns the next chunk of any server, or null if none has arrived. */
  @Nullable FeedChunk pollChunk();

  /**
   * Returns the next chunk of a server that has a log in which the chunks taken so far end below
   * {@code endOffsets}, or null if none has arrived.
   */
  @Nullable FeedChunk pollChunkBelow(long[] endOffsets);

  /**
   * Requests the entries below {@code endOffsets}, after those of the earlier ranges. Servers send
   * all requested ranges in order, without a round trip for each.
   */
  void requestRange(long[] endOffsets);

  /** Returns the number of requested ranges that have not arrived completely. */
  int getPendingRangeCount();

  /**
   * Sets whether servers may send entries beyond the last requested range; initially they may. If
   * it is forbidden in the task that opens the reader, no such entry ever arrives.
   */
  void setReadAhead(boolean isAllowed);

  /**
   * Lets the notification of small chunks that satisfy {@code condition} wait for up to 320 ms,
   * unless a requested range is pending. They can be taken meanwhile.
   */
  void deferNotifications(Predicate<FeedChunk> condition);

  /**
   * Returns whether a server has reported that it has had a backlog for this reader for a while.
   */
  boolean isLagging();

  /** Returns whether a replica of a log that does not advance has recently had a full journal. */
  boolean isJournalFull();

  /** As {@link #isJournalFull}, if that journal may have stopped a writer that a seal awaits. */
  boolean isSealBlocked();

  /**
   * Requests a probe of all logs. Returns false if the last few such probes have found no producer
   * that has sealed ahead of others.
   */
  boolean probeLeadingLog();

  /**
   * Returns, by log index, the committed offsets at which the probes since the first {@link
   * #probeLeadingLog} have found that a producer had not sealed ahead; 0 beyond the array.
   */
  long[] getLaggingEnds();

  /** Keeps {@link #isJournalFull} current until the next chunk is taken, even if chunks wait. */
  void requestProbes();

  /** Returns whether an unread entry lies below the truncation offset of its log. */
  boolean isExpired();

  /**
   * Returns whether, for some log that this read waits for, fewer than a quorum of the replicas
   * answer, although more of them satisfy {@code isLive}.
   */
  boolean hasUnreachableLog(IntPredicate isLive);

  void close();
}
