package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogDependency;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads committed entries from whichever replicas can serve them. */
public interface Feeds {
  /** Selects every present and future log of a group. */
  int ALL_LOGS = -1;

  /**
   * Starts a read whose owner takes the chunks.
   *
   * @param logIndex the only log to read, or {@link #ALL_LOGS}
   * @param startOffsets by log index; logs beyond its length start at 0
   * @param windowBytes about the size of the chunks that may have arrived and not been taken
   * @param buffer holds those chunks
   * @param onArrival called on the event loop after a chunk has arrived
   */
  FeedReader openReader(
      LogGroup group,
      int logIndex,
      FeedView view,
      long[] startOffsets,
      int windowBytes,
      ChunkBuffer buffer,
      Runnable onArrival);

  /** Starts a read whose chunks wait in the heap. */
  default FeedReader openReader(
      LogGroup group,
      int logIndex,
      FeedView view,
      long[] startOffsets,
      int windowBytes,
      Runnable onArrival) {
    return openReader(
        group, logIndex, view, startOffsets, windowBytes, ChunkBuffer.UNLIMITED, onArrival);
  }

  /**
   * Starts a read that passes each chunk to {@code listener}, on the event loop. While the read is
   * paused, its chunks wait in {@code buffer}.
   */
  Subscription subscribe(
      LogGroup group,
      int logIndex,
      FeedView view,
      long[] startOffsets,
      ChunkBuffer buffer,
      Consumer<FeedChunk> listener);

  /** Starts a read with a listener, whose chunks wait in the heap. */
  default Subscription subscribe(
      LogGroup group,
      int logIndex,
      FeedView view,
      long[] startOffsets,
      Consumer<FeedChunk> listener) {
    return subscribe(group, logIndex, view, startOffsets, ChunkBuffer.UNLIMITED, listener);
  }

  /**
   * Passes the ends of the logs of an output, or of cuts, to {@code onEnds}, by log index, once two
   * replicas of each have reported them, and it is confirmed that the log has not left them. That
   * happens only while the output's pipeline version is active.
   *
   * @return cancels the query
   */
  EventLoop.Timer queryEnds(LogGroup group, Consumer<long[]> onEnds);

  /** As {@link #queryEnds}, but replicas that have stopped with an alarm report too. */
  EventLoop.Timer queryEndsIncludingStopped(LogGroup group, Consumer<long[]> onEnds);

  /** Returns an epoch that no received entry of {@code log} exceeds. */
  long getReceivedEpoch(LogId log);

  /** Returns the cuts of {@code cutLog} on which received outputs depend, or null. */
  @Nullable LogDependency getReceivedCuts(LogId cutLog);

  /** Lets no reader {@link FeedReader#deferNotifications defer} a notification for a second. */
  void suspendDeferrals();

  /** An open read with a listener. */
  interface Subscription {
    /** While paused, the listener is not called, and the servers stop when their credit is used. */
    void setPaused(boolean paused);

    /** Returns whether an unread entry lies below the truncation offset of its log. */
    boolean isExpired();

    /** See {@link FeedReader#hasUnreachableLog}. */
    boolean hasUnreachableLog(IntPredicate isLive);

    void close();
  }

  /** Returns whether a server has recently told a reader that its journal is full. */
  boolean hasFullServer();
}
