package io.sealflow.protocol.feed;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tells a reader, from the cluster's metadata, which nodes store which entries. */
public interface LogLocator {
  /** Returns the number of logs in {@code group}. It grows with each new producer or shard. */
  int getLogCount(LogGroup group);

  /** Returns the end of {@code log} if a resharding has ended it. */
  default OptionalLong findEndOffset(LogId log) {
    return OptionalLong.empty();
  }

  /**
   * Returns the end of the log indexes of one generation of shards, which begin at {@code
   * firstIndex}. The logs before them precede their records.
   */
  default int getGenerationEnd(LogGroup group, int firstIndex) {
    return getLogCount(group);
  }

  /**
   * Returns the ids of the nodes that hold the entry at {@code offset} or will receive it, best
   * first: live nodes, and among them those in the reader's zone. Empty if there is none yet.
   */
  List<Integer> getReplicaNodes(LogId log, long offset);

  /**
   * Returns an offset up to which the entries from {@code offset} on have the same replicas, for as
   * long as {@link #getPlacementVersion} is unchanged.
   */
  default long getPlacementEnd(LogId log, long offset) {
    return offset + 1;
  }

  /** Returns the ids of the nodes that hold the end of {@code log}. Empty if there is none yet. */
  default List<Integer> getLastReplicaNodes(LogId log) {
    return getReplicaNodes(log, Long.MAX_VALUE - 1);
  }

  /** Returns the last segment of {@code log}, or null if the log is computed or has none yet. */
  default WrittenLog.@Nullable Segment findLastSegment(LogId log) {
    return null;
  }

  /**
   * Returns the metadata version that has written the placement of the shard that computes {@code
   * log}, or 0 if the log is written.
   */
  default long getShardPlacementVersion(LogId log) {
    return 0;
  }

  /** Returns the ids of the nodes that may write {@code log} if it is an output, or else none. */
  default List<Integer> getWriterNodes(LogId log) {
    return List.of();
  }

  /**
   * Returns a number that changes whenever the replicas of {@code log}, or their order, may; 0 if
   * that is unknown.
   */
  default long getPlacementVersion(LogId log) {
    return 0;
  }

  /** Returns the offset below which entries may have been deleted. */
  long getTruncationOffset(LogId log);
}
