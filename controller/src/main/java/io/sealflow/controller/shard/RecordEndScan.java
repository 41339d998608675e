package io.sealflow.controller.shard;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.RecordEnd;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the last rows in a committed range of an output log, by reading growing suffixes of it. */
final class RecordEndScan {
  private static final int SUFFIX_GROWTH_FACTOR = 4;

  private final Feeds feeds;
  private final LogId log;
  private final long startOffset;
  private final long endOffset;
  private Feeds.@Nullable Subscription subscription;
  private RecordEnd recordEnd;

  RecordEndScan(Feeds feeds, LogId log, long startOffset, long endOffset) {
    this.feeds = feeds;
    this.log = log;
    this.startOffset = startOffset;
    this.endOffset = endOffset;
    recordEnd = RecordEnd.ofUnknownPrefix(startOffset);
    readRange(endOffset - 1, endOffset);
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Returns that of the entries below {@link #getEndOffset}, or null while the scan runs. */
  @Nullable RecordEnd getRecordEnd() {
    return subscription == null ? recordEnd : null;
  }

  /** Ends a running scan, whose result is then unknown. */
  void cancel() {
    if (subscription != null) {
      closeSubscription();
      recordEnd = RecordEnd.ofUnknownPrefix(endOffset);
    }
  }

  private void readRange(long fromOffset, long toOffset) {
    long[] offsets = new long[log.index() + 1];
    offsets[log.index()] = fromOffset;
    subscription =
        feeds.subscribe(
            log.group(),
            log.index(),
            new FeedView.Entries(),
            offsets,
            chunk -> addChunk(chunk, fromOffset, toOffset));
  }

  private void addChunk(FeedChunk chunk, long fromOffset, long toOffset) {
    long offset = chunk.ranges().getFirst().fromOffset();
    for (LogEntry entry : chunk.entries()) {
      recordEnd = offset < toOffset ? recordEnd.addEntry(offset, entry) : recordEnd;
      offset++;
    }
    if (offset < toOffset) {
      return;
    }
    closeSubscription();
    if (recordEnd.offset() == startOffset && fromOffset > startOffset) {
      long suffixLength = SUFFIX_GROWTH_FACTOR * (endOffset - fromOffset);
      readRange(Math.max(startOffset, endOffset - suffixLength), fromOffset);
    }
  }

  private void closeSubscription() {
    Objects.requireNonNull(subscription).close();
    subscription = null;
  }
}
