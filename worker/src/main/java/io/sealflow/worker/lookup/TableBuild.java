package io.sealflow.worker.lookup;

import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the retained records of a sink's earlier pipeline versions to a new table. The
 * controllers truncate none of them while the handover lasts. It reads one log after the other, so
 * all replicas get the same rows even where no order relates the logs.
 */
final class TableBuild {
  private static final int WINDOW_BYTES = 2 << 20;

  private record Range(int version, LogId log, long fromOffset, long toOffset) {}

  private final ShardContext context;
  private final TableEngine engine;
  private final Deque<Range> ranges = new ArrayDeque<>();
  private final Deque<LogEntry> entries = new ArrayDeque<>();
  private @Nullable FeedReader reader;
  private long nextOffset;

  TableBuild(ShardContext context, TableLayout layout, TableEngine engine) {
    this.context = context;
    this.engine = engine;
    String name = layout.sink().name();
    for (PipelineVersion version : layout.versions().versions()) {
      Sink sink = version.findSink(name);
      if (!version.isActive()
          && sink != null
          && layout.key().matchesFields(layout.sink().schema(), sink.schema())) {
        Map<LogId, Long> ends = version.getEndOffsets();
        for (LogId log : layout.versions().getSinkLogs(version, name)) {
          ranges.add(
              new Range(
                  version.number(),
                  log,
                  context.metadata().getTruncationOffset(log),
                  requireNonNull(ends.get(log))));
        }
      }
    }
    ranges.removeIf(range -> range.fromOffset >= range.toOffset);
  }

  boolean isComplete() {
    return ranges.isEmpty();
  }

  /** Applies one entry, or returns false if none has arrived. */
  boolean applyNextEntry() {
    Range range = ranges.element();
    if (reader == null) {
      nextOffset = range.fromOffset;
      reader =
          context
              .feeds()
              .openReader(
                  range.log.group(),
                  range.log.index(),
                  new FeedView.Entries(),
                  ShardContext.createOffsets(range.log.index(), nextOffset),
                  WINDOW_BYTES,
                  context.inputBuffer(),
                  context.listener()::onReady);
    }
    for (FeedChunk chunk; entries.isEmpty() && (chunk = reader.pollChunk()) != null; ) {
      entries.addAll(chunk.entries());
    }
    if (entries.isEmpty()) {
      return false;
    }
    engine.applyEntry(range.version, new LogPosition(range.log, nextOffset++), entries.remove());
    if (nextOffset == range.toOffset) {
      ranges.remove();
      closeReader();
    }
    return true;
  }

  void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
      entries.clear();
    }
  }
}
