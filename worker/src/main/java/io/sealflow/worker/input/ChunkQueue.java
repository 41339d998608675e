package io.sealflow.worker.input;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.Queue;

/** A subscription whose chunks wait in a bounded queue. */
final class ChunkQueue {
  private static final long MAX_BYTES = 2 << 20;

  private final Queue<FeedChunk> chunks = new ArrayDeque<>();
  private final ShardContext context;
  private final Feeds.Subscription subscription;
  private long queuedBytes;
  private long receivedBytes;
  private int admittedLogIndex = Feeds.ALL_LOGS;

  ChunkQueue(ShardContext context, LogGroup group, int logIndex, FeedView view, long[] offsets) {
    this.context = context;
    subscription = context.feeds().subscribe(group, logIndex, view, offsets, this::addChunk);
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /**
   * Admits only the chunks that lead to the next entries of one log, one at a time. Other chunks
   * stay in the subscription and hold their servers' credit.
   *
   * @param logIndex may also be {@link Feeds#ALL_LOGS} or {@link Feeds#NO_LOG}
   */
  void setAdmittedLog(int logIndex) {
    admittedLogIndex = logIndex;
    updateAdmission();
  }

  FeedChunk removeChunk() {
    FeedChunk chunk = chunks.remove();
    queuedBytes -= chunk.getSizeBytes();
    updateAdmission();
    return chunk;
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  void close() {
    subscription.close();
  }

  private void addChunk(FeedChunk chunk) {
    chunks.add(chunk);
    queuedBytes += chunk.getSizeBytes();
    receivedBytes += chunk.getSizeBytes();
    updateAdmission();
    context.listener().onReady();
  }

  private void updateAdmission() {
    boolean isRestricted = admittedLogIndex != Feeds.ALL_LOGS;
    subscription.setPaused(isRestricted || queuedBytes > MAX_BYTES);
    subscription.setRequiredLog(isRestricted && isEmpty() ? admittedLogIndex : Feeds.NO_LOG);
  }
}
