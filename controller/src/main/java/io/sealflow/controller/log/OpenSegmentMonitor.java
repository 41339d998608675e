package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogRequests.RollAdvice;
import io.sealflow.protocol.log.LogRequests.RollLog;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.log.WrittenLog.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells when the open segment of one log should roll, and when its writer is gone. */
final class OpenSegmentMonitor {
  private static final long SILENCE_REPORT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Longer than a live writer takes to follow the advice to roll. */
  private static final long ROLL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  enum RollStatus {
    NONE,
    ADVISED,
    OVERDUE
  }

  /** The replacement of one healthy replica, to even out the load. */
  record Move(int fromNodeId, int toNodeId) {}

  private final LeaderContext context;
  private final ReplicaSelector selector;
  private final LogId id;

  // The remaining fields concern only the open segment with this number.
  private long observedSegmentNumber;
  private final Map<Integer, Long> silenceReportNanos = new HashMap<>();
  private final List<Move> moves = new ArrayList<>();
  private @Nullable Long rollAdvisedNanos;

  /** The version of the selector with which no better replicas were found, or 0. */
  private long checkedVersion;

  /** Whether that result depends neither on the time nor on a load. */
  private boolean isCheckLasting;

  OpenSegmentMonitor(LeaderContext context, ReplicaSelector selector, LogId id) {
    this.context = context;
    this.selector = selector;
    this.id = id;
  }

  /** Returns whether the session should send {@link RollLog}, which also tells if it is fenced. */
  RollAdvice getRollAdvice(Session session, List<Integer> suspectedNodes) {
    WrittenLog log = context.getMetadata().getWrittenLog(id);
    Segment open = log.getOpenSegment();
    if (log.status() != Status.OPEN || open == null || open.number() != session.segmentNumber()) {
      return new RollAdvice(log.version() > session.segmentNumber(), List.of());
    }
    List<Replica> next = selectNextReplicas(open, suspectedNodes);
    return next.equals(open.replicas())
            && !SessionTokens.isProxyFlagOutdated(session, context.getMetadata())
        ? RollAdvice.NONE
        : new RollAdvice(true, open.getSharedNodeIds(next));
  }

  /** Returns the replicas of the segment that would follow {@code open}. */
  List<Replica> selectNextReplicas(Segment open, List<Integer> suspectedNodes) {
    if (moves.isEmpty()
        || open.number() != observedSegmentNumber
        || !suspectedNodes.isEmpty()
        || !selector.isAvailable(open)) {
      return selector.selectNextReplicas(open, suspectedNodes);
    }
    List<Integer> nodeIds = new ArrayList<>(open.getNodeIds());
    moves.forEach(move -> nodeIds.set(open.indexOfNode(move.fromNodeId()), move.toNodeId()));
    return selector.selectReplicas(nodeIds, List.of());
  }

  /** Records a replica's report, and returns whether two say that the writer is silent. */
  boolean confirmSilentWriter(int nodeId, long segmentNumber) {
    Segment open = observeOpenSegment();
    if (open == null || open.number() != segmentNumber) {
      return false;
    }
    long nowNanos = context.getLoop().getMonotonicNanos();
    silenceReportNanos.put(nodeId, nowNanos);
    silenceReportNanos.values().removeIf(nanos -> nowNanos - nanos > SILENCE_REPORT_NANOS);
    return silenceReportNanos.size() >= 2;
  }

  /** Advises a roll; returns false if the open segment lacks a replica or does not fit the move. */
  boolean planMove(Move newMove) {
    Segment open = observeOpenSegment();
    if (open == null
        || moves.stream()
            .anyMatch(
                move ->
                    move.fromNodeId() == newMove.fromNodeId()
                        || move.toNodeId() == newMove.toNodeId())
        || open.indexOfNode(newMove.fromNodeId()) < 0
        || open.indexOfNode(newMove.toNodeId()) >= 0
        || !selector.isAvailable(open)) {
      return false;
    }
    moves.add(newMove);
    checkedVersion = 0;
    return true;
  }

  /** Returns whether no better replicas were found among the nodes as they were last read. */
  boolean isChecked() {
    return checkedVersion == selector.getVersion()
        || (isCheckLasting
            && checkedVersion > 0
            && checkedVersion >= selector.getNodeChangeVersion());
  }

  boolean isRollPending() {
    if (rollAdvisedNanos != null && observeOpenSegment() == null) {
      return false;
    }
    return rollAdvisedNanos != null;
  }

  /** Advises a roll while better replicas exist; the first advice starts the timeout. */
  RollStatus updateRollAdvice() {
    Segment open = observeOpenSegment();
    if (open == null
        || checkedVersion == selector.getVersion()
        || selectNextReplicas(open, List.of()).equals(open.replicas())) {
      checkedVersion = selector.getVersion();
      isCheckLasting = open == null || selector.isIdeal(open);
      moves.clear();
      rollAdvisedNanos = null;
      return RollStatus.NONE;
    }
    long nowNanos = context.getLoop().getMonotonicNanos();
    if (rollAdvisedNanos == null) {
      rollAdvisedNanos = nowNanos;
    }
    if (nowNanos - rollAdvisedNanos < ROLL_TIMEOUT_NANOS) {
      return RollStatus.ADVISED;
    }
    if (!moves.isEmpty() && selector.selectNextReplicas(open, List.of()).equals(open.replicas())) {
      // The writer is too busy to follow. A recovery would make it send its window again.
      moves.clear();
      return updateRollAdvice();
    }
    return RollStatus.OVERDUE;
  }

  /** Returns the segment of the live writer, and forgets what concerned an earlier one. */
  private @Nullable Segment observeOpenSegment() {
    WrittenLog log = context.getMetadata().getWrittenLog(id);
    Segment open = log.status() == Status.OPEN ? log.getOpenSegment() : null;
    if (open != null && open.number() != observedSegmentNumber) {
      observedSegmentNumber = open.number();
      silenceReportNanos.clear();
      moves.clear();
      checkedVersion = 0;
      rollAdvisedNanos = null;
    }
    return open;
  }
}
