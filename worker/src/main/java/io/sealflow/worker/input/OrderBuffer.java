package io.sealflow.worker.input;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one feed that wait for their cut.
 *
 * <p>A subscription interleaves its logs in another order than the cuts do. Beyond a quarter of its
 * limit, the buffer therefore accepts only chunks of the server that has the missing entry. If it
 * fills up all the same, pausing would deadlock, so it subscribes again without the logs that are
 * far ahead.
 */
final class OrderBuffer {
  /** The start offset of a suspended log; no server has an entry there. */
  private static final long UNREACHABLE_OFFSET = Long.MAX_VALUE;

  private static final class LogBuffer {
    final Queue<ChunkEntry> entries = new ArrayDeque<>();
    long sizeBytes;
    boolean isSuspended;
  }

  private final ShardContext context;
  private final int feed;
  private final long limitBytes;
  private final InputTracker received;
  private final List<LogBuffer> logs = new ArrayList<>();
  private Feeds.Subscription subscription;
  private long sizeBytes;
  private long overflowBytes;
  private long receivedBytes;
  private int requiredLogIndex;
  private long requiredOffset;

  OrderBuffer(ShardContext context, int feed, GroupPosition start, long limitBytes) {
    this.context = context;
    this.feed = feed;
    this.limitBytes = limitBytes;
    overflowBytes = limitBytes;
    received = new InputTracker(start);
    subscription = subscribe(start.group(), start.offsets());
  }

  int getFeed() {
    return feed;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns whether the entry has arrived, and otherwise makes sure that it will. */
  boolean requestEntry(int logIndex, long offset) {
    if (received.getOffset(logIndex) > offset) {
      return true;
    }
    if (getLog(logIndex).isSuspended || sizeBytes > overflowBytes) {
      resubscribe();
    }
    requiredLogIndex = logIndex;
    requiredOffset = offset;
    subscription.setRequiredLog(logIndex);
    return received.getOffset(logIndex) > offset;
  }

  /** Removes the oldest entry of a log, which has arrived; returns null if it has no row. */
  @Nullable Batch removeRows(int logIndex, long offset) {
    LogBuffer log = getLog(logIndex);
    ChunkEntry entry = log.entries.peek();
    if (entry == null || entry.range().fromOffset() != offset) {
      return null;
    }
    log.entries.remove();
    log.sizeBytes -= entry.sizeBytes();
    sizeBytes -= entry.sizeBytes();
    overflowBytes = Math.min(overflowBytes, getRaisedLimit());
    updatePause();
    return entry.rows();
  }

  void close() {
    subscription.close();
  }

  private void addChunk(FeedChunk chunk) {
    for (ChunkEntry entry : ChunkEntry.splitChunk(chunk)) {
      received.advance(entry.range());
      if (entry.rows() != null) {
        LogBuffer log = getLog(entry.range().logIndex());
        log.entries.add(entry);
        log.sizeBytes += entry.sizeBytes();
        sizeBytes += entry.sizeBytes();
      }
    }
    receivedBytes += chunk.getSizeBytes();
    updatePause();
    if (sizeBytes > overflowBytes || received.getOffset(requiredLogIndex) > requiredOffset) {
      subscription.setRequiredLog(Feeds.NO_LOG);
    }
    context.listener().onReady();
  }

  private void updatePause() {
    subscription.setPaused(sizeBytes > limitBytes / 4);
  }

  private void resubscribe() {
    subscription.close();
    GroupPosition position = received.getPosition();
    long[] offsets = position.offsets();
    long shareBytes = limitBytes / (2L * logs.size());
    for (int logIndex = 0; logIndex < offsets.length; logIndex++) {
      LogBuffer log = getLog(logIndex);
      log.isSuspended = sizeBytes > limitBytes / 2 && log.sizeBytes > shareBytes;
      if (log.isSuspended) {
        offsets[logIndex] = UNREACHABLE_OFFSET;
      }
    }
    overflowBytes = getRaisedLimit();
    subscription = subscribe(position.group(), offsets);
    updatePause();
  }

  /** Returns a limit that leaves room for the logs that are not suspended. */
  private long getRaisedLimit() {
    return Math.max(limitBytes, sizeBytes + limitBytes / 4);
  }

  private Feeds.Subscription subscribe(LogGroup group, long[] offsets) {
    FeedView view = new FeedView.Rows(feed, context.id().shard());
    return context.feeds().subscribe(group, Feeds.ALL_LOGS, view, offsets, this::addChunk);
  }

  private LogBuffer getLog(int logIndex) {
    while (logs.size() <= logIndex) {
      logs.add(new LogBuffer());
    }
    return logs.get(logIndex);
  }
}
