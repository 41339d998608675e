package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.LogLocation;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers to one query about one log, and the end that they prove.
 *
 * <p>An entry is stored on a quorum, but one replica that knows of its commit can deliver it. So a
 * committed offset is a log's end only once every replica has reported, or once it covers all that
 * a quorum had stored.
 *
 * <p>Neither a roll nor a shard's move fences the former replicas, so they and the reader may all
 * have missed it. The leader must therefore confirm the replicas, unless all those of a computed
 * log know of no later placement, or a writer excludes a roll while a quorum of its voters excludes
 * a recovery.
 */
final class LogEndReports {
  /** A replica's highest committed offset, and its lowest stored offset and epoch. */
  private record Report(long committedOffset, long storedOffset, long epoch) {
    Report mergeWith(Report other) {
      return new Report(
          Math.max(committedOffset, other.committedOffset),
          Math.min(storedOffset, other.storedOffset),
          Math.min(epoch, other.epoch));
    }
  }

  private final LogId log;
  private final LogLocator locator;
  private final Network network;

  /** By node id. */
  private final Map<Integer, Report> reports = new HashMap<>();

  private long writerSegment;
  private @Nullable LogLocation leaderLocation;

  LogEndReports(LogId log, LogLocator locator, Network network) {
    this.log = log;
    this.locator = locator;
    this.network = network;
  }

  void addReplicaReport(int nodeId, long committedOffset, long storedOffset, long epoch) {
    reports.merge(nodeId, new Report(committedOffset, storedOffset, epoch), Report::mergeWith);
  }

  void addWriterReport(long segmentNumber) {
    writerSegment = Math.max(writerSegment, segmentNumber);
  }

  void setLeaderLocation(LogLocation location) {
    leaderLocation = location;
  }

  boolean hasReports() {
    return !reports.isEmpty();
  }

  /** Returns an offset that covers every entry that was delivered before the query began. */
  OptionalLong findEndOffset() {
    OptionalLong finalOffset = locator.findEndOffset(log);
    if (finalOffset.isPresent()) {
      return finalOffset;
    }
    return isLocationConfirmed() ? findReportedEnd() : OptionalLong.empty();
  }

  /** Returns the nodes whose answers may still be needed. */
  Stream<Integer> streamAwaitedNodes() {
    if (findEndOffset().isPresent()) {
      return Stream.empty();
    }
    return Stream.concat(
        locator.getLastReplicaNodes(log).stream(),
        isLocationConfirmed() ? Stream.empty() : locator.getWriterNodes(log).stream());
  }

  /** Returns whether only the confirmation is missing. */
  boolean needsLeader() {
    return findEndOffset().isEmpty() && findReportedEnd().isPresent();
  }

  /** Counts only the present replicas, because a quorum must be that of one segment. */
  private OptionalLong findReportedEnd() {
    List<Report> current =
        locator.getLastReplicaNodes(log).stream()
            .map(reports::get)
            .filter(Objects::nonNull)
            .toList();
    if (current.size() < Replication.QUORUM) {
      return OptionalLong.empty();
    }
    // Replicas that have missed the start of the segment may report less.
    Segment segment = locator.findLastSegment(log);
    long recordedOffset =
        segment == null ? 0 : segment.hasEnd() ? segment.endOffset() : segment.startOffset();
    long endOffset =
        current.stream().mapToLong(Report::committedOffset).reduce(recordedOffset, Math::max);
    long coveredCount = current.stream().filter(report -> report.storedOffset <= endOffset).count();
    return coveredCount >= Replication.QUORUM || current.size() >= Replication.REPLICA_COUNT
        ? OptionalLong.of(endOffset)
        : OptionalLong.empty();
  }

  /** Returns whether the log had not left the reader's replicas when the query began. */
  private boolean isLocationConfirmed() {
    if (network.getFeatureLevel() < FeedMessages.LOCATION_CONFIRMATION_LEVEL) {
      return true;
    }
    Segment segment = locator.findLastSegment(log);
    if (segment == null) {
      Set<Integer> nodeIds = Set.copyOf(locator.getLastReplicaNodes(log));
      return nodeIds.stream().allMatch(this::hasReportedNoMove)
          || (leaderLocation != null && nodeIds.equals(Set.copyOf(leaderLocation.nodeIds())));
    }
    return (leaderLocation != null && leaderLocation.segmentNumber() <= segment.number())
        || (writerSegment == segment.number()
            && countUnfencedVoters(segment) >= Replication.QUORUM);
  }

  private boolean hasReportedNoMove(int nodeId) {
    Report report = reports.get(nodeId);
    return report != null && report.epoch <= locator.getShardPlacementVersion(log);
  }

  private long countUnfencedVoters(Segment segment) {
    return segment.replicas().stream()
        .filter(Replica::isVoter)
        .map(replica -> reports.get(replica.nodeId()))
        .filter(report -> report != null && report.epoch <= segment.epoch())
        .count();
  }
}
