package io.sealflow.worker.arrival;

import io.sealflow.worker.arrival.ArrivalMessages.OutputDigests;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a peer has computed a replica's uncommitted output, so that a checkpoint may hold it.
 * Whoever copies that checkpoint confirms those rows without having computed them.
 *
 * <p>Replicas have equal output at equal frontiers. The replica pauses and sends its frontier. A
 * peer that has reached it answers with its own frontier and digests, and continues. The replica
 * reads exactly up to there, and compares. Neither waits for the log, which may itself be waiting
 * for the checkpoint.
 */
public final class OutputComparison {
  /** The time without progress after which a target is given up; about 5 s. */
  private static final int TARGET_TIMEOUT_TICKS = 32;

  /** The time for which other outputs may flow after a comparison has failed; about 1 s. */
  private static final int RETRY_TICKS = 6;

  /** A running replica. */
  public interface Replica {
    Frontier getFrontier();

    boolean isAtBoundary();

    /** Returns whether the replica leaves some of its input unread. */
    boolean isInputPaused();

    /** Returns whether the order of its output differs too much from that of a written log. */
    boolean isAtUnmatchedRowLimit();

    /** Returns whether no other limit of the input conflicts with {@code target}. */
    boolean allowsTarget(Frontier target);

    /** Limits each feed to the offsets of {@code target}; null lifts that limit. */
    void setTargetLimits(@Nullable Frontier target);
  }

  private record Target(Frontier frontier, int nodeId, OutputDigests message) {}

  private final ShardContext context;
  private final List<ArrivalLog> logs;
  private final Replica replica;

  /** By node, the latest message whose frontier the replica has yet to reach. */
  private final SequencedMap<Integer, OutputDigests> messages = new LinkedHashMap<>();

  private @Nullable Target target;
  private @Nullable Frontier lastFrontier;
  private int idleTickCount;
  private int retryTickCount;
  private long requestTickCount;
  private long requestTimeoutTicks = RETRY_TICKS;
  private boolean isRequesting;

  OutputComparison(ShardContext context, List<ArrivalLog> logs, Replica replica) {
    this.context = context;
    this.logs = logs;
    this.replica = replica;
  }

  /** Returns whether the replica must read no input of its own choice. */
  public boolean isRequesting() {
    return isRequesting;
  }

  /** Returns the frontier that the replica must reach, even without credit, and not pass. */
  public @Nullable Frontier getTarget() {
    return target == null ? null : target.frontier;
  }

  public void cancelTarget() {
    if (target != null) {
      target = null;
      replica.setTargetLimits(null);
    }
  }

  /** Called while the logs have all output of the replica's frontier. */
  public void onBoundary() {
    if (target == null && messages.isEmpty()) {
      return;
    }
    Frontier frontier = replica.getFrontier();
    if (target != null && frontier.hasReached(target.frontier)) {
      processMessage(target.nodeId, target.message, frontier);
      cancelTarget();
    }
    for (int nodeId : List.copyOf(messages.keySet())) {
      OutputDigests message = messages.get(nodeId);
      if (message != null && frontier.hasReached(message.frontier())) {
        messages.remove(nodeId);
        processMessage(nodeId, message, frontier);
      }
    }
  }

  public void onTick() {
    updateRequest();
    if (replica.isAtUnmatchedRowLimit() && replica.isAtBoundary()) {
      // It can copy only a checkpoint with its input, which a peer without credit reads on request.
      context.getPeerNodes().forEach(nodeId -> sendDigests(nodeId, replica.getFrontier(), true));
    }
    messages.values().removeIf(message -> !message.isRequest() && !isRequesting);
    if (!isRequesting && target == null && messages.isEmpty()) {
      return;
    }
    Frontier frontier = replica.getFrontier();
    idleTickCount =
        lastFrontier != null && lastFrontier.hasReached(frontier) ? idleTickCount + 1 : 0;
    lastFrontier = frontier;
    if (replica.isAtBoundary()) {
      updateTarget(frontier);
      if (isRequesting && target == null) {
        sendRequest(frontier);
      }
    }
  }

  void onDigests(int nodeId, OutputDigests message) {
    messages.put(nodeId, message);
    context.listener().onReady();
  }

  /**
   * A replica whose peers have stopped must still reach the poison record that stopped them, so a
   * request times out. The timeout doubles, so that a lagging peer eventually reaches the frontier.
   */
  private void updateRequest() {
    boolean isDue = awaitsComparison();
    requestTickCount = isRequesting && target == null ? requestTickCount + 1 : 0;
    if (!isDue) {
      requestTimeoutTicks = RETRY_TICKS;
    } else if (requestTickCount > requestTimeoutTicks) {
      requestTimeoutTicks *= 2;
      retryTickCount = RETRY_TICKS;
    }
    isRequesting = isDue && retryTickCount == 0;
    retryTickCount = Math.max(0, retryTickCount - 1);
  }

  private void updateTarget(Frontier frontier) {
    if (idleTickCount > TARGET_TIMEOUT_TICKS) {
      cancelTarget();
    }
    if (target != null
        || messages.isEmpty()
        || !(isRequesting || (idleTickCount > 0 && replica.isInputPaused()))) {
      return;
    }
    Map.Entry<Integer, OutputDigests> oldest = messages.pollFirstEntry();
    Frontier merged =
        context.toFrontier(
            frontier.toInputPoint().merge(oldest.getValue().frontier().toInputPoint()));
    if (replica.allowsTarget(merged)) {
      target = new Target(merged, oldest.getKey(), oldest.getValue());
      idleTickCount = 0;
      replica.setTargetLimits(merged);
    }
  }

  private void processMessage(int nodeId, OutputDigests message, Frontier frontier) {
    if (message.isRequest()) {
      sendDigests(nodeId, frontier, false);
    }
    if (awaitsComparison() && message.frontier().hasReached(frontier)) {
      for (int index = 0; index < logs.size(); index++) {
        logs.get(index).compareDigest(nodeId, message.digests().get(index));
      }
      isRequesting = false;
      retryTickCount = awaitsComparison() ? RETRY_TICKS : 0;
    }
  }

  private boolean awaitsComparison() {
    return logs.stream().anyMatch(ArrivalLog::awaitsComparison);
  }

  /** Asks one peer at random, so that a faulty one cannot always answer first. */
  private void sendRequest(Frontier frontier) {
    List<Integer> peers = context.getPeerNodes();
    if (!peers.isEmpty()) {
      sendDigests(
          peers.get(context.node().loop().getRandom().nextInt(peers.size())), frontier, true);
    }
  }

  private void sendDigests(int nodeId, Frontier frontier, boolean isRequest) {
    context.sendMessage(
        nodeId,
        new OutputDigests(
            context.id(), frontier, logs.stream().map(ArrivalLog::getDigest).toList(), isRequest));
  }
}
