package io.sealflow.client;

import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads the {@link LogCursor suffixes} of a cursor again. This finds a history that has diverged
 * within one metadata version, as after a restore from a copy of running nodes. Runs on the event
 * loop.
 */
final class SuffixCheck {
  private final Map<LogId, Feeds.Subscription> pendingReads = new TreeMap<>();

  private boolean hasMismatch;

  /** Starts to read the retained part of each suffix. */
  SuffixCheck(Feeds feeds, ClusterMetadata metadata, SinkLogs logs, Cursor cursor) {
    for (int slot = 0; slot < cursor.getLogCount(); slot++) {
      LogId log = logs.logs().get(slot);
      LogCursor position = cursor.getLog(slot);
      long[] offsets = new long[log.index() + 1];
      offsets[log.index()] = Math.max(position.getSuffixStart(), metadata.getTruncationOffset(log));
      if (offsets[log.index()] < position.getSuffixEnd()) {
        pendingReads.put(
            log,
            feeds.subscribe(
                log.group(),
                log.index(),
                new FeedView.Entries(),
                offsets,
                chunk -> compareChunk(log, position, chunk)));
      }
    }
  }

  boolean hasMismatch() {
    return hasMismatch;
  }

  /** Returns the logs whose suffix is retained and has not been read to its end. */
  List<LogId> getPendingLogs() {
    return pendingReads.entrySet().stream()
        .filter(read -> !read.getValue().isExpired())
        .map(Map.Entry::getKey)
        .toList();
  }

  void close() {
    pendingReads.values().forEach(Feeds.Subscription::close);
    pendingReads.clear();
  }

  private void compareChunk(LogId log, LogCursor position, FeedChunk chunk) {
    long offset = chunk.ranges().get(0).fromOffset();
    for (LogEntry entry : chunk.entries()) {
      long expected = offset == position.getSuffixStart() ? position.suffixChecksum() : 0;
      // An output log has a mark only instead of an entry whose loss an operator has accepted.
      hasMismatch |=
          offset < position.getSuffixEnd()
              && !(entry instanceof LogEntry.Mark)
              && LogCursor.computeChecksum(entry) != expected;
      offset++;
    }
    if (offset >= position.getSuffixEnd()) {
      requireNonNull(pendingReads.remove(log)).close();
    }
  }
}
