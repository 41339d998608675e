package io.sealflow.logclient.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import java.util.function.Consumer;

/** Reads committed entries from whichever replicas can serve them. */
public interface Feeds {
  /** Selects every present and future log of a group. */
  int ALL_LOGS = -1;

  /** Selects no log. */
  int NO_LOG = -2;

  /**
   * Starts reading.
   *
   * @param logIndex the only log to read, or {@link #ALL_LOGS}
   * @param startOffsets by log index; logs beyond its length start at 0
   * @param listener called on the event loop
   */
  Subscription subscribe(
      LogGroup group,
      int logIndex,
      FeedView view,
      long[] startOffsets,
      Consumer<FeedChunk> listener);

  /** An open read. */
  interface Subscription {
    /** While paused, the listener is not called, and the servers stop when their credit is used. */
    void setPaused(boolean paused);

    /**
     * Exempts the chunks that lead to the next entries of one log from the pause, while those of
     * other servers stay encoded and hold their credit. May call the listener.
     *
     * @param logIndex {@link #NO_LOG} ends the exemption
     */
    void setRequiredLog(int logIndex);

    /** Returns whether an unread entry lies below the truncation offset of its log. */
    boolean isExpired();

    /** Returns whether two replicas of each log have recently known of no unread entry. */
    boolean isCaughtUp();

    void close();
  }
}
