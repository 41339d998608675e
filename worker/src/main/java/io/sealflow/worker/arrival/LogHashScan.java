package io.sealflow.worker.arrival;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.worker.arrival.ArrivalMessages.Digest;
import io.sealflow.worker.shard.ShardContext;
import org.jspecify.annotations.Nullable;

/**
 * Sums the row hashes of the log entries that a standby has no memory to match, so that its {@link
 * Digest} reaches the offset of the writer's.
 */
final class LogHashScan {
  private final ShardContext context;
  private final LogId log;
  private Feeds.@Nullable Subscription subscription;
  private long entryCount;
  private long hashSum;

  LogHashScan(ShardContext context, LogId log) {
    this.context = context;
    this.log = log;
  }

  /** Has no effect while a scan runs. */
  void startAt(long offset) {
    if (subscription == null) {
      subscription = context.subscribeToLog(log, offset, this::addChunk);
    }
  }

  /** Subtracts the scanned entries from {@code digest}, which is at the scan's start offset. */
  Digest advanceDigest(Digest digest) {
    return new Digest(digest.logOffset() + entryCount, digest.hashSum() - hashSum);
  }

  void reset() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
    entryCount = 0;
    hashSum = 0;
  }

  private void addChunk(FeedChunk chunk) {
    for (LogEntry entry : chunk.entries()) {
      entryCount++;
      hashSum += entry instanceof LogEntry.Rows ? PendingOutput.ofEntry(entry).getHashSum() : 0;
    }
  }
}
