package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.log.LogMessages.Gap;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds, from its replicas' reports, the entries of a log's closed segments that none of them
 * holds.
 */
final class GapReports {
  private static final long REPORT_LIFETIME_NANOS = Duration.ofSeconds(5).toNanos();

  private record Report(Gap gap, long incarnation, long nanos) {}

  private final LeaderContext context;
  private final Map<Integer, Report> reports = new TreeMap<>();

  GapReports(LeaderContext context) {
    this.context = context;
  }

  void addReport(int nodeId, long incarnation, Gap gap) {
    reports.put(nodeId, new Report(gap, incarnation, context.getLoop().getMonotonicNanos()));
  }

  /** Returns null unless all live replicas of a segment lack the same entries. */
  LogRecovery.@Nullable Blockage findBlockage(WrittenLog log) {
    reports.entrySet().removeIf(entry -> isOutdated(entry.getKey(), entry.getValue()));
    for (Segment segment : reports.isEmpty() ? List.<Segment>of() : log.segments()) {
      LogRecovery.Blockage blockage = findBlockage(log, segment);
      if (blockage != null) {
        return blockage;
      }
    }
    return null;
  }

  private LogRecovery.@Nullable Blockage findBlockage(WrittenLog log, Segment segment) {
    long fromOffset =
        Math.max(segment.startOffset(), context.getMetadata().getTruncationOffset(log.id()));
    long toOffset = segment.endOffset();
    List<Integer> absentNodes = new ArrayList<>();
    for (int nodeId : segment.getNodeIds()) {
      Report report = reports.get(nodeId);
      if (report != null && report.gap().segmentNumber() == segment.number()) {
        fromOffset = Math.max(fromOffset, report.gap().fromOffset());
        toOffset = Math.min(toOffset, report.gap().toOffset());
      } else if (context.getMetadata().isLive(nodeId)) {
        return null;
      } else {
        absentNodes.add(nodeId);
      }
    }
    if (fromOffset >= toOffset || absentNodes.size() == segment.replicas().size()) {
      return null;
    }
    return absentNodes.isEmpty()
        ? LogRecovery.Blockage.ofLoss(
            new LogRecovery.Loss(fromOffset, toOffset, log.baseState()), segment.getNodeIds())
        : new LogRecovery.Blockage(
            "the entries %d to %d can only be on the nodes %s, which do not answer"
                .formatted(fromOffset, toOffset - 1, absentNodes),
            absentNodes,
            null);
  }

  private boolean isOutdated(int nodeId, Report report) {
    NodeRecord node = context.getMetadata().getNode(nodeId);
    return node == null
        || node.incarnation() != report.incarnation()
        || context.getLoop().getMonotonicNanos() - report.nanos() > REPORT_LIFETIME_NANOS;
  }
}
