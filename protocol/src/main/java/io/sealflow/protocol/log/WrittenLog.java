package io.sealflow.protocol.log;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The controllers' record of a log that has a single writer at a time.
 *
 * @param version increases with every change of this record
 * @param epoch increases when a writer is admitted and when a recovery starts
 * @param writerId the random id of the latest writer
 * @param segments in offset order, without gaps; truncated segments are dropped. Only the last one
 *     can lack an end, and it does exactly when the status is not {@link Status#CLOSED}.
 * @param baseOffset the start of the last segment, or the end of the log if it is closed
 * @param baseState the result of all entries below {@code baseOffset}
 */
public record WrittenLog(
    LogId id,
    long version,
    long epoch,
    Status status,
    long writerId,
    List<Segment> segments,
    long baseOffset,
    ProducerState baseState) {

  /**
   * The epoch of a segment that stands for entries whose loss an operator has accepted, and of a
   * producer's log that has lost its last entries, which admits no writer again.
   */
  public static final long LOST_EPOCH = Long.MAX_VALUE;

  /** Transitions: CLOSED to OPEN, OPEN to OPEN (a roll), OPEN to RECOVERING to CLOSED. */
  public enum Status {
    OPEN,
    RECOVERING,
    CLOSED
  }

  /** One start of an ingest node, or a node that was down when the segment began. */
  public record Replica(int nodeId, long incarnation) {
    /** No start has this incarnation. */
    private static final long NO_INCARNATION = 0;

    /**
     * Returns a replica that copies the segment's entries but never acknowledges one. Every commit
     * then needs both other replicas, so either of them holds all committed entries.
     */
    public static Replica createNonVoter(int nodeId) {
      return new Replica(nodeId, NO_INCARNATION);
    }

    public boolean isVoter() {
      return incarnation != NO_INCARNATION;
    }
  }

  /**
   * The entries from {@code startOffset} to {@code endOffset - 1}.
   *
   * @param number identifies the segment within its log
   * @param epoch the epoch of the writer; entries with another epoch are not part of the segment
   * @param endOffset {@link #NO_END} until a roll or recovery records the end
   * @param replicas three, or more while a closed segment moves to other nodes. Those come first if
   *     they take over a backlog, and otherwise last
   */
  public record Segment(
      long number, long epoch, long startOffset, long endOffset, List<Replica> replicas) {
    public static final long NO_END = Long.MAX_VALUE;

    public boolean hasEnd() {
      return endOffset != NO_END;
    }

    public List<Integer> getNodeIds() {
      return replicas.stream().map(Replica::nodeId).toList();
    }

    /** Returns the voters that {@code otherReplicas} lists too, with the same incarnation. */
    public List<Integer> getSharedNodeIds(List<Replica> otherReplicas) {
      return replicas.stream()
          .filter(Replica::isVoter)
          .filter(otherReplicas::contains)
          .map(Replica::nodeId)
          .toList();
    }

    /**
     * Returns whether the tails of {@code nodeIds} include every acknowledged entry. Each of those
     * is on two voters, but a voter that may have lost entries counts only if all voters do.
     *
     * @param intactCount how many of {@code nodeIds} are voters that have lost no entry
     */
    public boolean isCoveredBy(Set<Integer> nodeIds, long intactCount) {
      List<Integer> voters =
          replicas.stream().filter(Replica::isVoter).map(Replica::nodeId).toList();
      return intactCount > voters.size() - Replication.QUORUM || nodeIds.containsAll(voters);
    }

    /**
     * Returns whether {@code nodeId} precedes three other replicas, as one that takes over a
     * backlog does.
     */
    public boolean isTakingOver(int nodeId) {
      int index = indexOfNode(nodeId);
      return index >= 0 && index < replicas.size() - Replication.REPLICA_COUNT;
    }

    /** Returns the index in {@link #replicas} of {@code nodeId}, or -1. */
    public int indexOfNode(int nodeId) {
      for (int index = 0; index < replicas.size(); index++) {
        if (replicas.get(index).nodeId() == nodeId) {
          return index;
        }
      }
      return -1;
    }
  }

  /** Returns the record of a log that never had a writer. */
  public static WrittenLog createEmpty(LogId id) {
    return new WrittenLog(id, 0, 0, Status.CLOSED, 0, List.of(), 0, ProducerState.INITIAL);
  }

  /** Returns the segment without an end, or null if the log is closed. */
  public @Nullable Segment getOpenSegment() {
    return status == Status.CLOSED ? null : segments.get(segments.size() - 1);
  }

  /** Returns the segment that holds or will hold {@code offset}, or null if there is none. */
  public @Nullable Segment findSegment(long offset) {
    for (int index = segments.size() - 1; index >= 0; index--) {
      Segment segment = segments.get(index);
      if (offset >= segment.startOffset()) {
        return offset < segment.endOffset() ? segment : null;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code nodeId} copies the entry at {@code offset} because readers wait for it.
   */
  public boolean isTakingOver(int nodeId, long offset) {
    Segment segment = findSegment(offset);
    return segment != null && segment.isTakingOver(nodeId);
  }

  /** Returns the nodes that hold or will receive the entry at {@code offset}; may be empty. */
  public List<Integer> getReplicaNodes(long offset) {
    Segment segment = findSegment(offset);
    return segment == null ? List.of() : segment.getNodeIds();
  }
}
