package io.sealflow.worker.input;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Binds the offsets of a cut to the entries that the sequencer observed. A cut log and its inputs
 * can be on different ingest nodes, so a restore can keep a cut and lose those entries.
 */
public final class CutDependencies {
  private final ClusterMetadata metadata;
  private final Feeds feeds;

  public CutDependencies(ClusterMetadata metadata, Feeds feeds) {
    this.metadata = metadata;
    this.feeds = feeds;
  }

  /** Returns the dependencies of the received entries from {@code start} to {@code end}. */
  public List<LogDependency> createDependencies(GroupPosition start, GroupPosition end) {
    LogGroup cutGroup = Objects.requireNonNull(metadata.getTopology()).findCutGroup(end.group());
    if (cutGroup != null) {
      LogDependency cuts = feeds.getReceivedCuts(cutGroup.getLog(0));
      return cuts == null || start.hasReached(end) ? List.of() : List.of(cuts);
    }
    List<LogDependency> dependencies = new ArrayList<>();
    for (int logIndex = 0; logIndex < end.offsets().length; logIndex++) {
      if (end.getOffset(logIndex) > start.getOffset(logIndex)) {
        LogId log = end.group().getLog(logIndex);
        long epoch = feeds.getReceivedEpoch(log);
        // A sealed output has no epoch. Its steps are in the metadata, which bounds each recovery.
        if (epoch > 0) {
          dependencies.add(new LogDependency(log, end.getOffset(logIndex), epoch));
        }
      }
    }
    return dependencies;
  }

  /**
   * Returns false while the metadata lacks an epoch that may have reused offsets of {@code cut}.
   *
   * @throws IllegalStateException if a recovery has ended a log without entries of {@code cut}
   */
  boolean verifyCut(LogEntry.Cut cut) {
    for (LogDependency dependency : cut.dependencies()) {
      WrittenLog record = metadata.getWrittenLog(dependency.log());
      if (dependency.isLostIn(record)) {
        throw new IllegalStateException(
            ("data loss: its order includes the entries of log %s below offset %d, some of which the"
                    + " ingest nodes lack, as after a restore from copies of different times. Stop all"
                    + " nodes, and give every node its latest directory, or its directory of one"
                    + " backup of stopped nodes")
                .formatted(dependency.log(), dependency.endOffset()));
      }
      if (getReceivedEpoch(dependency.log()) > Math.max(dependency.epoch(), record.epoch())
          && !dependency.isDecidedIn(record)) {
        return false;
      }
    }
    return true;
  }

  private long getReceivedEpoch(LogId log) {
    LogDependency cuts = feeds.getReceivedCuts(log);
    return cuts == null ? feeds.getReceivedEpoch(log) : cuts.epoch();
  }
}
