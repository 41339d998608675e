package io.sealflow.protocol.metadata;

import java.util.ArrayList;
import java.util.List;

/**
 * The part of the metadata that decides which disks belong to its history.
 *
 * @param timelineEnds the last position of each retained {@link Timeline}, oldest first
 */
public record HistorySummary(long clusterId, List<HistoryPosition> timelineEnds) {
  public static HistorySummary of(ClusterMetadata metadata) {
    List<HistoryPosition> ends = new ArrayList<>();
    for (Timeline timeline : metadata.getRecords(RecordKey.Kind.TIMELINE, 0, Timeline.class)) {
      long nextVersion = metadata.getRecordVersion(Timeline.getKey(timeline.number() + 1));
      ends.add(
          new HistoryPosition(
              timeline, nextVersion == 0 ? metadata.getVersion() : nextVersion - 1));
    }
    return new HistorySummary(metadata.getClusterId(), ends);
  }

  /** Timelines are retained for absent nodes, so a disk that precedes them all is not current. */
  public boolean contains(DiskIdentity disk) {
    return isSameCluster(disk)
        && (disk.position().timeline().equals(HistoryPosition.UNKNOWN.timeline())
            || retainsPosition(disk.position()));
  }

  /** A position that precedes all retained timelines counts as contained. */
  public boolean containsPosition(HistoryPosition position) {
    int firstNumber = timelineEnds.isEmpty() ? 1 : timelineEnds.get(0).timeline().number();
    return position.timeline().number() < firstNumber || retainsPosition(position);
  }

  private boolean retainsPosition(HistoryPosition position) {
    return timelineEnds.stream()
        .anyMatch(
            end ->
                end.timeline().equals(position.timeline()) && position.version() <= end.version());
  }

  /** Returns the cause and the remedy for a {@code disk} that this history does not contain. */
  public String describeMismatch(String nodeName, DiskIdentity disk) {
    String cause =
        isSameCluster(disk)
            ? "has metadata version %d of a history that the controllers lack, as after a restore"
                .formatted(disk.position().version())
            : "belongs to cluster %016x, but the controllers hold %s"
                .formatted(
                    disk.clusterId(),
                    clusterId == 0 ? "no data" : "cluster %016x".formatted(clusterId));
    return ("the data directory of node %s %s. If the controllers have the intended data, move this"
            + " directory away and start the node on an empty one. Otherwise stop all nodes, and give"
            + " every node its latest directory, or every node its directory of one backup")
        .formatted(nodeName, cause);
  }

  private boolean isSameCluster(DiskIdentity disk) {
    return disk.clusterId() == 0 || disk.clusterId() == clusterId;
  }
}
