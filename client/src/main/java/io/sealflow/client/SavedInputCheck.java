package io.sealflow.client;

import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.AdminRequests.SourceLogStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds, from rounds of status queries, committed offsets and a step that cover every event and
 * seal of one source that was acknowledged before the first round. Producers may keep sending.
 */
final class SavedInputCheck {

  private final int source;
  private final int logCount;
  private final boolean omitsHeldInput;

  /** Upper bounds of the entries that were acknowledged before the first round. */
  private final Map<LogId, Long> ends = new TreeMap<>();

  /** For each log that is committed up to its bound, an offset that covers its marks. */
  private final Map<LogId, Long> marksOffsets = new HashMap<>();

  private SealMap closable = SealMap.FULL;
  private @Nullable Long step;

  /** With {@code omitsHeldInput}, the events and seals that wait for a replacement do not count. */
  SavedInputCheck(int source, ClusterStatus cluster, boolean omitsHeldInput) {
    this.omitsHeldInput = omitsHeldInput;
    this.source = source;
    logCount = cluster.sources().get(source).logs().size();
  }

  /** Returns what is awaited, or null once {@link #getEnds} and {@link #getStep} are final. */
  @Nullable String examineRound(ClusterStatus cluster, Map<Integer, NodeStatus> nodes) {
    if (step != null) {
      return null;
    }
    ClusterStatus.SourceStatus status = cluster.sources().get(source);
    String reason = findPendingLog(status, nodes);
    if (reason != null) {
      return reason;
    }
    ClusterStatus.PendingStep pending = status.pendingStep();
    if (omitsHeldInput && !status.readLimits().isEmpty()) {
      ends.replaceAll((log, end) -> Math.min(end, status.readLimits().getOrDefault(log, end)));
    } else if (pending != null) {
      // Later marks must not extend the wait, and a join may shorten it.
      closable = closable.intersect(pending.closable());
      if (!pending.closed().covers(closable)) {
        return "a seal step is pending";
      }
    }
    step = status.lastStep();
    return null;
  }

  Map<LogId, Long> getEnds() {
    return ends;
  }

  long getStep() {
    return Objects.requireNonNull(step);
  }

  private @Nullable String findPendingLog(
      ClusterStatus.SourceStatus status, Map<Integer, NodeStatus> nodes) {
    Map<LogId, Map<Integer, SourceLogStatus>> replicas = new HashMap<>();
    nodes.forEach(
        (nodeId, node) ->
            node.sourceLogs()
                .forEach(
                    report ->
                        replicas
                            .computeIfAbsent(report.log(), unused -> new TreeMap<>())
                            .put(nodeId, report)));
    String reason = null;
    for (SourceLogStatus leader : status.logs().subList(0, logCount)) {
      LogId log = leader.log();
      Map<Integer, SourceLogStatus> reportsByNode = replicas.getOrDefault(log, Map.of());
      WrittenLog.Segment segment = status.openSegments().get(log);
      if (!marksOffsets.containsKey(log)
          && (segment == null || coversAcknowledgedEntries(segment, reportsByNode))) {
        List<SourceLogStatus> reports = new ArrayList<>(reportsByNode.values());
        reports.add(leader);
        examineLog(log, reports);
      }
      Long marksOffset = marksOffsets.get(log);
      if (marksOffset == null) {
        reason = "the replicas of log " + log + " do not answer or do not know its committed end";
      } else if (leader.marksOffset() < marksOffset) {
        reason = "the marks of log " + log + " have not reached the controllers";
      }
    }
    return reason;
  }

  /** A recovery may discard stored entries, which lowers the bound of a later round. */
  private void examineLog(LogId log, List<SourceLogStatus> reports) {
    long bound =
        reports.stream()
            .mapToLong(report -> Math.max(report.storedOffset(), report.committedOffset()))
            .max()
            .orElseThrow();
    long end = ends.merge(log, bound, Math::min);
    reports.stream()
        .filter(report -> Math.min(report.storedOffset(), report.committedOffset()) >= end)
        .forEach(report -> marksOffsets.merge(log, report.marksOffset(), Math::max));
  }

  private static boolean coversAcknowledgedEntries(
      WrittenLog.Segment segment, Map<Integer, SourceLogStatus> reports) {

    long intactCount =
        reports.values().stream()
            .filter(report -> report.intactSegment() == segment.number())
            .count();
    return segment.isCoveredBy(reports.keySet(), intactCount);
  }
}
