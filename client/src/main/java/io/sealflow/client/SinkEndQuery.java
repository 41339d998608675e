package io.sealflow.client;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.PipelineVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds, once, where a sink ends. It runs on the event loop, apart from {@link #getEnd}. */
final class SinkEndQuery {
  private final Feeds feeds;
  private final ClusterMetadata metadata;
  private final List<EventLoop.Timer> queries = new ArrayList<>();
  private SinkLogs queriedLogs;
  private volatile @Nullable Cursor end;

  /** {@code sinkLogs} may be those of any version. */
  SinkEndQuery(Feeds feeds, ClusterMetadata metadata, SinkLogs sinkLogs) {
    this.feeds = feeds;
    this.metadata = metadata;
    queriedLogs = sinkLogs;
    queryActiveVersion();
  }

  /** Returns a cursor after all records that the sink held at the start; null until it is known. */
  @Nullable Cursor getEnd() {
    return end;
  }

  /** Starts again if the queried version has been replaced, because its replicas report no end. */
  void checkVersion() {
    if (end == null
        && metadata.getVersions().getActive().number() != queriedLogs.version().number()) {
      close();
      queryActiveVersion();
    }
  }

  void close() {
    queries.forEach(EventLoop.Timer::cancel);
    queries.clear();
  }

  private void queryActiveVersion() {
    PipelineVersion active = metadata.getVersions().getActive();
    queriedLogs = queriedLogs.inVersion(metadata.getVersions(), active.number());
    List<LogGroup> groups =
        new ArrayList<>(queriedLogs.logs().stream().map(LogId::group).distinct().toList());
    if (groups.isEmpty()) {
      // This version lacks the sink. The replicas of any output confirm that it is still active.
      groups.add(new LogGroup(LogGroup.Kind.OUTPUT, active.outputs().start()));
    }
    Map<LogGroup, long[]> endOffsets = new HashMap<>();
    for (LogGroup group : groups) {
      queries.add(
          feeds.queryEnds(
              group,
              offsets -> {
                endOffsets.put(group, offsets);
                if (endOffsets.size() == groups.size()) {
                  // A log that was added after the answer for its group had no entry then.
                  end =
                      queriedLogs
                          .inVersion(metadata.getVersions(), active.number())
                          .createCursor(
                              HistoryPosition.UNKNOWN,
                              log ->
                                  new GroupOffsets(
                                          log.group(),
                                          Objects.requireNonNull(endOffsets.get(log.group())))
                                      .getOffset(log.index()));
                }
              }));
    }
  }
}
