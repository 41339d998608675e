package io.sealflow.worker.arrival;

import io.sealflow.protocol.id.LogId;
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
 * Asks the peers about a row that stays at the head of the pending output. A confluent stage's
 * output only grows with its input, so a peer that has processed the same input without producing
 * the row proves a mismatch. No timeout is taken as proof.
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
  private long headVersion;
  private int stalledTickCount;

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
    if (head == null || head.isMarker() || headVersion != difference.getHeadVersion()) {
      reset();
      return;
    }
    if (++stalledTickCount % (isWriter ? WRITER_PERIOD_TICKS : STANDBY_PERIOD_TICKS) != 0) {
      return;
    }
    // The frontier stays the same, so that a lagging peer eventually reaches it.
    long queryId = query == null ? context.node().loop().getRandom().nextLong() : query.queryId();
    Frontier frontier = query == null ? startedFrontier.get() : query.frontier();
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
