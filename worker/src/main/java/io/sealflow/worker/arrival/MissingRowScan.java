package io.sealflow.worker.arrival;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.ShardStatus.ComputedPrefix;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.worker.shard.ShardContext;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/** Follows a written output log to find the committed rows that a stopped replica lacks. */
public final class MissingRowScan {
  /** Bounds the size of a status. A scan that finds more distinct rows ends without a result. */
  private static final int MAX_MISSING_ROW_COUNT = 4096;

  private final ShardContext context;
  private final LogId log;
  private final OutputDifference difference;

  /** For each row hash, its count in the log less its count in the replica's output. */
  private final Long2LongCounterMap counts = new Long2LongCounterMap(0);

  private Feeds.@Nullable Subscription subscription;
  private ComputedPrefix prefix = new ComputedPrefix(0, new long[0], 0);

  public MissingRowScan(ShardContext context, LogId log, OutputDifference difference) {
    this.context = context;
    this.log = log;
    this.difference = difference;
  }

  /** Starts at the offset of {@code difference}, which must no longer change. */
  public void startScan() {
    UnmatchedLogRows loggedRows = difference.getUnmatchedLogRows();
    if (loggedRows.isSpilled()) {
      return;
    }
    List<PendingOutput> pending = difference.getPending();
    pending.forEach(output -> getHashes(output).forEach(counts::decrementAndGet));
    LongStream.Builder missingHashes = LongStream.builder();
    loggedRows.selectCounts(pending).forEach((hash, count) -> addRows(hash, count, missingHashes));
    long[] offsets = ShardContext.createOffsets(log.index(), difference.getOffset());
    subscription =
        context
            .feeds()
            .subscribe(log.group(), log.index(), new FeedView.Entries(), offsets, this::addChunk);
    extendPrefix(difference.getOffset(), missingHashes);
  }

  /** Returns the empty prefix if the scan has no result. */
  public ComputedPrefix getPrefix() {
    return prefix;
  }

  public void close() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  private void addChunk(FeedChunk chunk) {
    LongStream.Builder missingHashes = LongStream.builder();
    for (LogEntry entry : chunk.entries()) {
      if (entry instanceof LogEntry.Rows) {
        getHashes(PendingOutput.ofEntry(entry)).forEach(hash -> addRows(hash, 1, missingHashes));
      }
    }
    extendPrefix(prefix.endOffset() + chunk.entries().size(), missingHashes);
  }

  private void addRows(long hash, long count, LongStream.Builder missingHashes) {
    long previousCount = counts.getAndAdd(hash, count);
    if (previousCount <= 0 && previousCount + count > 0) {
      missingHashes.add(hash);
    }
  }

  private void extendPrefix(long endOffset, LongStream.Builder missingHashes) {
    long[] hashes =
        LongStream.concat(LongStream.of(prefix.missingRowHashes()), missingHashes.build())
            .toArray();
    if (hashes.length <= MAX_MISSING_ROW_COUNT) {
      prefix = new ComputedPrefix(endOffset, hashes, endOffset);
    } else {
      prefix = new ComputedPrefix(0, new long[0], endOffset);
      close();
    }
  }

  private static LongStream getHashes(PendingOutput output) {
    return Arrays.stream(output.hashes(), output.from(), output.to());
  }
}
