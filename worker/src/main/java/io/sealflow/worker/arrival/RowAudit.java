package io.sealflow.worker.arrival;

import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.arrival.ArrivalMessages.MarkerQuery;
import io.sealflow.worker.arrival.ArrivalMessages.RowMissing;
import io.sealflow.worker.arrival.ArrivalMessages.RowQuery;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the peers about the head of the pending output: on the writer when it stays there, and on a
 * standby when it is a second old, as behind a slow writer. A confluent stage's output only grows
 * with its input, so a peer that has processed the same input without producing the row proves a
 * mismatch. No timeout is taken as proof.
 */
final class RowAudit {
  private static final int WRITER_PERIOD_TICKS = 3;
  private static final int STANDBY_PERIOD_TICKS = 25;

  private final ShardContext context;
  private final LogId log;
  private final OutputDifference difference;
  private final Supplier<Frontier> startedFrontier;

  /** By node, the log offset below which that peer has seen all its copies of the row. */
  private final Map<Integer, Long> missingOffsets = new TreeMap<>();

  private @Nullable RowQuery query;
  private @Nullable MarkerQuery markerQuery;
  private long headVersion;
  private int stalledTickCount;

  // A sample of the output: its count, and input that suffices to produce it.
  private long sampledCount;
  private @Nullable Frontier sampledFrontier;
  private int sampleTickCount;

  RowAudit(
      ShardContext context,
      LogId log,
      OutputDifference difference,
      Supplier<Frontier> startedFrontier) {
    this.context = context;
    this.log = log;
    this.difference = difference;
    this.startedFrontier = startedFrontier;
  }

  void onTick(boolean isWriter) {
    PendingOutput head = difference.getHead();
    boolean isStandbyQueryDue = !isWriter && hasSampleWaited();
    if (head == null || head.isMarker() || headVersion != difference.getHeadVersion()) {
      reset();
    } else {
      stalledTickCount++;
    }
    boolean isWriterQueryDue =
        isWriter && stalledTickCount > 0 && stalledTickCount % WRITER_PERIOD_TICKS == 0;
    if (head != null && !head.isMarker() && (isStandbyQueryDue || isWriterQueryDue)) {
      sendQuery(head, isWriter);
    } else if (head != null && isStandbyQueryDue) {
      sendMarkerQuery(head.step());
    }
  }

  /** An output without rows still holds later stages back by its markers. */
  private void sendMarkerQuery(long step) {
    MarkerQuery message = new MarkerQuery(log, context.node().loop().getRandom().nextLong(), step);
    markerQuery = message;
    context.getPeerNodes().forEach(nodeId -> context.sendMessage(nodeId, message));
  }

  /** Returns true once in each period while the output of a period ago is not yet in the log. */
  private boolean hasSampleWaited() {
    if (difference.getSettledCount() < sampledCount) {
      return ++sampleTickCount % STANDBY_PERIOD_TICKS == 0;
    }
    sampledCount = difference.getProducedCount();
    sampledFrontier = difference.getHead() == null ? null : startedFrontier.get();
    sampleTickCount = 0;
    return false;
  }

  private void sendQuery(PendingOutput head, boolean isWriter) {
    Frontier sufficient =
        isWriter || sampledFrontier == null ? startedFrontier.get() : sampledFrontier;
    // The frontier stays the same, so that a lagging peer eventually reaches it.
    Frontier frontier = query == null ? sufficient : query.frontier();
    long queryId = query == null ? context.node().loop().getRandom().nextLong() : query.queryId();
    query = new RowQuery(log, queryId, head.hashes()[head.from()], frontier, isWriter);
    for (int nodeId : context.getPeerNodes()) {
      context.sendMessage(nodeId, query);
    }
  }

  void reset() {
    headVersion = difference.getHeadVersion();
    stalledTickCount = 0;
    query = null;
    missingOffsets.clear();
  }

  boolean isCurrentQuery(long queryId) {
    return query != null && query.queryId() == queryId;
  }

  boolean isLatestMarkerQuery(long queryId) {
    return markerQuery != null && markerQuery.queryId() == queryId;
  }

  void onRowMissing(int nodeId, RowMissing reply) {
    if (isCurrentQuery(reply.queryId())) {
      missingOffsets.merge(nodeId, reply.logOffset(), Math::min);
    }
  }

  /** Returns the peers that are proven not to produce the head's row. */
  List<Integer> getDisagreeingPeers() {
    if (missingOffsets.isEmpty() || headVersion != difference.getHeadVersion()) {
      return List.of();
    }
    return context.getPeerNodes().stream()
        .filter(peer -> missingOffsets.getOrDefault(peer, Long.MAX_VALUE) <= difference.getOffset())
        .toList();
  }

  /** Returns whether every reachable peer has had time to answer. */
  boolean hasRepeatedQuery() {
    return stalledTickCount >= 3 * STANDBY_PERIOD_TICKS;
  }
}
