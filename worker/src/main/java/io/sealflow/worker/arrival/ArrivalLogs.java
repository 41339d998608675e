package io.sealflow.worker.arrival;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.wire.Message;
import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.arrival.ArrivalMessages.ConfirmationRequest;
import io.sealflow.worker.arrival.ArrivalMessages.CycleFull;
import io.sealflow.worker.arrival.ArrivalMessages.MarkerQuery;
import io.sealflow.worker.arrival.ArrivalMessages.OrderReply;
import io.sealflow.worker.arrival.ArrivalMessages.OrderRequest;
import io.sealflow.worker.arrival.ArrivalMessages.RowMissing;
import io.sealflow.worker.arrival.ArrivalMessages.RowQuery;
import io.sealflow.worker.arrival.ArrivalMessages.WriterBehind;
import io.sealflow.worker.arrival.ArrivalMessages.WriterFrontier;
import io.sealflow.worker.arrival.ArrivalMessages.WriterHeartbeat;
import io.sealflow.worker.election.WriterElections;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The outputs of mode ARRIVAL on one node. */
public final class ArrivalLogs {
  private static final int MIN_PENDING_ROW_LIMIT = 1 << 12;
  private static final int BUDGET_BYTES_PER_PENDING_ROW = 128;

  /** Only an operator may be able to end a wait at the budget, and any heap holds this much. */
  private static final long MIN_BUDGET_BYTES = 16 << 20;

  private final Network network;
  private final WriterElections elections;
  private final int maxPendingRows;
  private final long budgetBytes;
  private final LongSupplier busyNanos;
  private final Map<LogId, ArrivalLog> logs = new LinkedHashMap<>();
  private final Set<LogId> inheritingLogs = new HashSet<>();
  private final Map<ShardId, OutputComparison> comparisons = new HashMap<>();
  private final Map<ShardId, InputOrder> orders = new LinkedHashMap<>();
  private final Map<ShardId, Long> restartOffsets = new HashMap<>();
  private long mismatchCount;

  public ArrivalLogs(
      NodeContext node,
      ClusterMetadata metadata,
      LogWriter.Factory writers,
      int maxPendingRows,
      long memoryBudgetBytes,
      LongSupplier busyNanos) {
    this.busyNanos = busyNanos;
    this.maxPendingRows = maxPendingRows;
    budgetBytes = Math.max(MIN_BUDGET_BYTES, memoryBudgetBytes);
    network = node.network();
    elections = new WriterElections(node, metadata, writers, WriterHeartbeat::new);
    network.setHandler(
        WriterHeartbeat.class, (peer, heartbeat) -> elections.onHeartbeat(peer, heartbeat.logs()));
    setHandler(Confirmation.class, Confirmation::log, ArrivalLog::onConfirmation);
    network.setHandler(
        ArrivalMessages.OutputDigests.class,
        (peer, message) -> {
          OutputComparison comparison = comparisons.get(message.shard());
          if (comparison != null) {
            comparison.onDigests(peer.getNodeId(), message);
          }
        });
    setHandler(
        ConfirmationRequest.class,
        ConfirmationRequest::log,
        (log, nodeId, _) -> log.onConfirmationRequest(nodeId));
    setHandler(
        RowQuery.class,
        RowQuery::log,
        (log, nodeId, query) -> {
          if (!inheritingLogs.contains(query.log())) {
            log.onRowQuery(nodeId, query);
          }
        });
    setHandler(
        WriterFrontier.class,
        WriterFrontier::log,
        (log, _, message) -> log.onWriterFrontier(message));
    setHandler(
        ArrivalMessages.InputRequest.class,
        ArrivalMessages.InputRequest::log,
        (log, _, request) -> log.requireInput(request.frontier()));
    setHandler(CycleFull.class, CycleFull::log, (log, _, _) -> log.onCycleFull());
    setHandler(MarkerQuery.class, MarkerQuery::log, ArrivalLog::onMarkerQuery);
    setHandler(RowMissing.class, RowMissing::log, ArrivalLog::onRowMissing);
    setHandler(WriterBehind.class, WriterBehind::log, (log, _, reply) -> log.onWriterBehind(reply));
    setOrderHandlers();
    node.loop().scheduleRepeating(WriterElections.TICK, this::onTick);
  }

  private void setOrderHandlers() {
    network.setHandler(
        OrderRequest.class,
        (peer, request) -> {
          InputOrder order = orders.get(request.shard());
          peer.send(order == null ? new OrderReply(request.shard(), null) : order.createReply());
        });
    network.setHandler(
        OrderReply.class,
        (peer, reply) -> {
          InputOrder order = orders.get(reply.shard());
          if (order != null) {
            order.onReply(peer.getNodeId(), reply);
          }
        });
  }

  private void onTick() {
    logs.values().forEach(ArrivalLog::onTick);
    orders.values().forEach(InputOrder::onTick);
  }

  /**
   * Opens an output that has been compared with its log up to the offset of {@code difference}.
   *
   * @param driver its frontier is input whose output has all been appended
   * @param startedFrontier returns input that suffices to produce all appended output
   */
  public OutputLog openLog(
      ShardContext context,
      LogId log,
      OutputDifference difference,
      InputDriver driver,
      Supplier<Frontier> startedFrontier,
      SpilledOutput spilled,
      boolean holdsOutput,
      int pendingRowLimit) {
    ArrivalLog opened =
        new ArrivalLog(
            this,
            context,
            log,
            difference,
            driver,
            startedFrontier,
            spilled,
            holdsOutput,
            pendingRowLimit);
    logs.put(log, opened);
    orders
        .computeIfAbsent(
            context.id(), _ -> new InputOrder(context, driver, startedFrontier, restartOffsets))
        .addLog(opened);
    return opened;
  }

  /**
   * Declares whether the replica of {@code log} is restoring inherited rows. It may lack their
   * output meanwhile, and therefore answers no query for a row.
   */
  public void setInheriting(LogId log, boolean isInheriting) {
    if (isInheriting) {
      inheritingLogs.add(log);
    } else {
      inheritingLogs.remove(log);
    }
  }

  /** Follows {@link #openLog} for each output of the shard. It has no work in other modes. */
  public OutputComparison openComparison(ShardContext shard, OutputComparison.Replica replica) {
    OutputComparison comparison =
        new OutputComparison(
            shard,
            shard.getOutputLogs().stream().map(logs::get).filter(Objects::nonNull).toList(),
            replica);
    comparisons.put(shard.id(), comparison);
    return comparison;
  }

  public void closeComparison(ShardId shard) {
    comparisons.remove(shard);
  }

  public long getMismatchCount() {
    return mismatchCount;
  }

  public WriterElections getElections() {
    return elections;
  }

  /** Returns the time for which the shards of this node have run. */
  long getBusyNanos() {
    return busyNanos.getAsLong();
  }

  /** Returns the unmatched rows that replicas with the same order can reach. */
  public static long getMinUnmatchedRowLimit(int maxPendingRows) {
    return (long) OutputMemory.SPILL_FACTOR * maxPendingRows;
  }

  /** Returns the limit of an output whose share of the budget is {@code outputBudgetBytes}. */
  public int getMaxPendingRows(long outputBudgetBytes) {
    return (int)
        Math.min(
            maxPendingRows,
            Math.max(MIN_PENDING_ROW_LIMIT, outputBudgetBytes / BUDGET_BYTES_PER_PENDING_ROW));
  }

  /** Returns the heap of the differences of all outputs, divided by their budget. */
  double getBudgetUsage() {
    return (double) logs.values().stream().mapToLong(ArrivalLog::getUsedBytes).sum() / budgetBytes;
  }

  /** Returns whether this node sets the order of the input for any output of a shard. */
  boolean isLeading(ShardContext shard) {
    return shard.getOutputLogs().stream()
        .map(logs::get)
        .anyMatch(log -> log != null && log.isLeading());
  }

  void recordMismatch() {
    mismatchCount++;
  }

  void recordOutput(ShardContext shard, ArrivalLog log) {
    InputOrder order = log.hasCredit() ? null : orders.get(shard.id());
    if (order != null) {
      order.recordBurst(log);
    }
  }

  void removeLog(ShardContext shard, LogId log) {
    orders.remove(shard.id());
    logs.remove(log);
    inheritingLogs.remove(log);
  }

  private interface Handler<M> {
    void handleMessage(ArrivalLog log, int nodeId, M message);
  }

  private <M extends Message> void setHandler(
      Class<M> type, Function<M, LogId> getLog, Handler<M> handler) {
    network.setHandler(
        type,
        (peer, message) -> {
          ArrivalLog log = logs.get(getLog.apply(message));
          if (log != null) {
            handler.handleMessage(log, peer.getNodeId(), message);
          }
        });
  }
}
