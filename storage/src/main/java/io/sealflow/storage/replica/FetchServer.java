package io.sealflow.storage.replica;

import io.sealflow.protocol.env.BusyMeter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.log.LogMessages.CopyStatus;
import io.sealflow.protocol.log.LogMessages.FetchEntries;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.storage.journal.Journal;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Answers the fetches of peers, one in each iteration of the event loop. While a peer catches up,
 * every acknowledgement needs this node, so appends must not wait behind a burst of fetches. No
 * quorum waits for the entries of a closed segment, so a busy node serves few fetches of them, and
 * refuses the others, unless the peer takes over its backlog. Such fetches also share an iteration.
 */
final class FetchServer {
  /** Ends a reply early when its entries are small, or must be read from the disk. */
  private static final long MAX_READ_NANOS = Duration.ofMillis(1).toNanos();

  /** An overloaded node has long iterations, and copying an entry is cheaper than evaluating it. */
  private static final long MAX_TAKEOVER_NANOS = Duration.ofMillis(4).toNanos();

  private static final Duration LOAD_PERIOD = Duration.ofMillis(100);
  private static final double MAX_BUSY_SHARE = 0.7;

  /** Guarantees a repair up to 5 MiB/s, for about a twentieth of a busy node's time. */
  private static final int MIN_REPAIR_FETCHES_PER_PERIOD = 2;

  private final EventLoop loop;
  private final long incarnation;
  private final Journal journal;
  private final LogMap<LogReplica> replicas;

  /** A set, because a peer repeats a fetch that has timed out. */
  private final SequencedSet<Map.Entry<Peer, FetchEntries>> waitingFetches = new LinkedHashSet<>();

  // These are linked at start, and not by the first fetch; see FailoverWarmUp.
  private final Runnable serveTask = this::serveNextFetch;
  private final BooleanSupplier hasReadTime = this::hasReadTime;

  private long readStartNanos;
  private int remainingRepairFetchCount = Integer.MAX_VALUE;

  FetchServer(NodeContext context, Journal journal, LogMap<LogReplica> replicas) {
    incarnation = context.incarnation();
    this.journal = journal;
    loop = context.loop();
    this.replicas = replicas;
    context.network().setHandler(FetchEntries.class, this::handleFetch);
    BusyMeter meter = new BusyMeter(loop);
    loop.scheduleRepeating(
        LOAD_PERIOD,
        () ->
            remainingRepairFetchCount =
                meter.pollBusyShare() > MAX_BUSY_SHARE
                    ? MIN_REPAIR_FETCHES_PER_PERIOD
                    : Integer.MAX_VALUE);
  }

  private void handleFetch(Peer peer, FetchEntries request) {
    if (waitingFetches.isEmpty()) {
      loop.schedule(Duration.ZERO, serveTask);
    }
    waitingFetches.add(Map.entry(peer, request));
  }

  private void serveNextFetch() {
    long endNanos = loop.getMonotonicNanos() + MAX_TAKEOVER_NANOS;
    do {
      Map.Entry<Peer, FetchEntries> fetch = waitingFetches.removeFirst();
      serveFetch(fetch.getKey(), fetch.getValue());
    } while (!waitingFetches.isEmpty()
        && isTakeover(waitingFetches.getFirst().getKey(), waitingFetches.getFirst().getValue())
        && loop.getMonotonicNanos() < endNanos);
    if (!waitingFetches.isEmpty()) {
      loop.schedule(Duration.ZERO, serveTask);
    }
  }

  private void serveFetch(Peer peer, FetchEntries request) {
    LogReplica replica = replicas.get(request.log());
    readStartNanos = loop.getMonotonicNanos();
    FetchedEntries reply =
        replica == null || !peer.isWritable() || !admitFetch(peer, replica, request)
            ? new FetchedEntries(request, List.of(), null, CopyStatus.NONE)
            : replica.serveFetch(request, incarnation, hasReadTime);
    if (!reply.entries().isEmpty()
        && request.fromOffset() + reply.entries().size() > reply.status().comparedOffset()) {
      // The peer counts an uncompared entry as a durable copy.
      journal.sync(() -> peer.send(reply));
    } else {
      peer.send(reply);
    }
  }

  private boolean admitFetch(Peer peer, LogReplica replica, FetchEntries request) {
    return request.fromOffset() >= replica.getRecord().baseOffset()
        || isTakeover(peer, request)
        || remainingRepairFetchCount-- > 0;
  }

  private boolean isTakeover(Peer peer, FetchEntries request) {
    LogReplica replica = replicas.get(request.log());
    return replica != null
        && replica.getRecord().isTakingOver(peer.getNodeId(), request.fromOffset());
  }

  private boolean hasReadTime() {
    return loop.getMonotonicNanos() - readStartNanos < MAX_READ_NANOS;
  }
}
