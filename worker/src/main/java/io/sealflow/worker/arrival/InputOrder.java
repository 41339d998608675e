package io.sealflow.worker.arrival;

import io.sealflow.worker.arrival.ArrivalMessages.OrderReply;
import io.sealflow.worker.arrival.ArrivalMessages.OrderRequest;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one replica has read the input of its recent bursts of output. A replica that
 * starts repeats that of the writer, so that it confirms the writer's rows as it produces them
 * (journal/bug-opposite-join-order.md). One that is stuck in another order starts again.
 */
final class InputOrder {
  /** A reader announces at most twice as many ranges to its servers. */
  private static final int MAX_POINT_COUNT = 32;

  /** The wait for a silent peer, which may be the writer; 0.5 s. */
  private static final int TIMEOUT_TICKS = 12;

  private final ShardContext context;
  private final InputDriver driver;
  private final Supplier<Frontier> startedFrontier;
  private final Map<ShardId, Long> restartOffsets;

  /** The frontiers before and after each chunk whose output has exhausted the credit. */
  private final Deque<Frontier> points = new ArrayDeque<>();

  private final List<ArrivalLog> logs = new ArrayList<>();
  private @Nullable ArrivalLog lastBurstLog;

  /** The peers that may still send an order; empty once the driver has one. */
  private final Set<Integer> awaitedPeers = new HashSet<>();

  private int tickCount;

  /**
   * {@code restartOffsets} outlives the replica, and has the sum of the log offsets at its last
   * conflict.
   */
  InputOrder(
      ShardContext context,
      InputDriver driver,
      Supplier<Frontier> startedFrontier,
      Map<ShardId, Long> restartOffsets) {
    this.restartOffsets = restartOffsets;
    this.context = context;
    this.driver = driver;
    this.startedFrontier = startedFrontier;
    awaitedPeers.addAll(context.getPeerNodes());
    if (!awaitedPeers.isEmpty()) {
      driver.awaitOrder();
      awaitedPeers.forEach(this::sendRequest);
    }
  }

  void addLog(ArrivalLog log) {
    logs.add(log);
  }

  private boolean isWriter() {
    return logs.stream().anyMatch(ArrivalLog::isWriter);
  }

  /** Records that the current chunk has produced output beyond the credit of {@code log}. */
  void recordBurst(ArrivalLog log) {
    lastBurstLog = log;
    addPoint(driver.getCompletedFrontier());
    addPoint(startedFrontier.get());
  }

  private void addPoint(Frontier point) {
    if (points.isEmpty() || !points.getLast().hasReached(point)) {
      points.add(point);
    }
    if (points.size() > MAX_POINT_COUNT) {
      points.removeFirst();
    }
  }

  OrderReply createReply() {
    boolean isBinding = lastBurstLog == null ? isWriter() : lastBurstLog.isWriter();
    return new OrderReply(context.id(), isBinding ? List.copyOf(points) : null);
  }

  void onReply(int nodeId, OrderReply reply) {
    if (awaitedPeers.remove(nodeId) && (reply.points() != null || awaitedPeers.isEmpty())) {
      endWait(reply.points() == null ? List.of() : reply.points());
    } else if (reply.points() != null && mayNeedRestart()) {
      restartOffsets.put(context.id(), sumOffsets());
      context.listener().onOrderConflict();
    }
  }

  void onTick() {
    if (!awaitedPeers.isEmpty() && (isWriter() || ++tickCount > TIMEOUT_TICKS)) {
      endWait(List.of());
    }
    awaitedPeers.forEach(this::sendRequest);
    if (mayNeedRestart()) {
      context.getPeerNodes().forEach(this::sendRequest);
    }
  }

  /** A restart that has not helped is repeated only after a log has advanced. */
  private boolean mayNeedRestart() {
    return logs.stream().anyMatch(log -> !log.isWriter() && log.awaitsDiskSpace())
        && !Objects.equals(restartOffsets.get(context.id()), sumOffsets());
  }

  private long sumOffsets() {
    return logs.stream().mapToLong(ArrivalLog::getCommittedOffset).sum();
  }

  private void endWait(List<Frontier> order) {
    awaitedPeers.clear();
    driver.setOrder(order);
  }

  private void sendRequest(int nodeId) {
    context.sendMessage(nodeId, new OrderRequest(context.id()));
  }
}
