package io.sealflow.storage.replica;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogMessages.FetchEntries;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.storage.journal.Journal;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Fetches missing entries from peers: gaps, repairs and the copying step of a recovery. */
final class GapFiller {
  private static final int MAX_FETCH_COUNT = 16;

  /** Behind a long write queue, a fetch also counts until its entries are synced. */
  private static final int MAX_CONGESTED_FETCH_COUNT = 4;

  private static final long FETCH_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();

  /**
   * Limits the copying of entries for which no writer waits. At full speed it competes with appends
   * for the peers' event loops and for the disks.
   */
  private static final long BACKGROUND_BYTES_PER_PERIOD = 4 << 20;

  private record Fetch(LogReplica replica, FetchEntries request, long sentNanos) {}

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final Journal journal;
  private final LogMap<LogReplica> replicas;
  private final EntryComparator comparator;
  private final Consumer<LogReplica> onFilled;
  private final Set<LogReplica> waitingReplicas = new LinkedHashSet<>();
  private final Map<LogId, Fetch> fetches = new LinkedHashMap<>();

  /** By log, the number of fetches that brought nothing; it selects the peer. */
  private final Map<LogId, Integer> failureCounts = new HashMap<>();

  private final CopyAdmission admission;

  private int unsyncedFetchCount;
  private long fetchedEntryCount;
  private long backgroundBudgetBytes = BACKGROUND_BYTES_PER_PERIOD;

  GapFiller(
      NodeContext context,
      ClusterMetadata metadata,
      Journal journal,
      LogMap<LogReplica> replicas,
      EntryComparator comparator,
      Consumer<LogReplica> onFilled) {
    this.comparator = comparator;
    this.context = context;
    this.metadata = metadata;
    this.journal = journal;
    this.replicas = replicas;
    this.onFilled = onFilled;
    admission = new CopyAdmission(context, comparator);
    context.network().setHandler(FetchedEntries.class, this::handleReply);
  }

  /** Starts to fill the gaps of {@code replica}, if it has any. */
  void checkReplica(LogReplica replica) {
    if (replica.mayHaveGap() && !fetches.containsKey(replica.log)) {
      waitingReplicas.add(replica);
    }
    startWaitingFetches();
  }

  private void startWaitingFetches() {
    while (!waitingReplicas.isEmpty()
        && fetches.size() + unsyncedFetchCount
            < (isJournalCongested() ? MAX_CONGESTED_FETCH_COUNT : MAX_FETCH_COUNT)) {
      LogReplica next = waitingReplicas.iterator().next();
      waitingReplicas.remove(next);
      startFetch(next);
    }
  }

  /** Renews the budget of background copying, and expires unanswered fetches. */
  void beginPeriod() {
    backgroundBudgetBytes = BACKGROUND_BYTES_PER_PERIOD;
    long nowNanos = context.loop().getMonotonicNanos();
    for (Fetch fetch : List.copyOf(fetches.values())) {
      if (nowNanos - fetch.sentNanos() >= FETCH_TIMEOUT_NANOS) {
        fetches.remove(fetch.replica().log);
        failureCounts.merge(fetch.replica().log, 1, Integer::sum);
      }
    }
  }

  long getFetchedEntryCount() {
    return fetchedEntryCount;
  }

  private boolean isJournalCongested() {
    return journal.getQueuedBytes() >= WindowProbeResponder.CONGESTED_QUEUE_BYTES;
  }

  /** Fetches would otherwise fill the write queue, and writers would yield the disk to them. */
  private void countUntilSynced() {
    unsyncedFetchCount++;
    journal.sync(
        () -> {
          unsyncedFetchCount--;
          startWaitingFetches();
        });
  }

  private void startFetch(LogReplica replica) {
    FetchEntries request = replica.findGap();
    if (request == null || !hasSpace(replica, request.fromOffset())) {
      return;
    }
    if (isBackground(replica, request)) {
      if (backgroundBudgetBytes <= 0) {
        return;
      }
      backgroundBudgetBytes -= LogReplica.MAX_FETCH_BYTES;
    }
    List<Integer> peers = listPeerIds(replica, request);
    List<Integer> livePeers = peers.stream().filter(metadata::isLive).toList();
    List<Integer> candidates = livePeers.isEmpty() ? peers : livePeers;
    int choice = replica.log.index() + failureCounts.getOrDefault(replica.log, 0);
    fetches.put(replica.log, new Fetch(replica, request, context.loop().getMonotonicNanos()));
    context
        .network()
        .getPeer(candidates.get(choice % candidates.size()))
        .send(request.withIncarnation(context.incarnation()));
  }

  private boolean hasSpace(LogReplica replica, long offset) {
    return !journal.isFull(replica.log, offset)
        || (replica.getRecord().status() == WrittenLog.Status.RECOVERING
            && journal.hasReserve(
                offset < replica.getCommittedOffset()
                    ? Journal.ReserveUse.RECOVERY_OF_COMMITTED_ENTRIES
                    : Journal.ReserveUse.RECOVERY_OF_TAIL));
  }

  /** A restarted node acknowledges nothing in an open segment, so only a recovery waits for it. */
  private boolean isBackground(LogReplica replica, FetchEntries request) {
    SegmentTail tail = replica.getTail();
    return (request.fromOffset() < replica.getRecord().baseOffset()
            && !replica.getRecord().isTakingOver(context.node().id(), request.fromOffset()))
        || (replica.isOpen() && tail != null && tail.incarnation != context.incarnation());
  }

  private List<Integer> listPeerIds(LogReplica replica, FetchEntries request) {
    return replica.getRecord().getReplicaNodes(request.fromOffset()).stream()
        .filter(nodeId -> nodeId != context.node().id())
        .toList();
  }

  private void handleReply(Peer peer, FetchedEntries reply) {
    FetchEntries request = reply.request();
    if (request.incarnation() == 0 || request.incarnation() == context.incarnation()) {
      storeReply(
          peer,
          new FetchedEntries(
              request.withIncarnation(0), reply.entries(), reply.checkpoint(), reply.status()));
    }
  }

  private void storeReply(Peer peer, FetchedEntries reply) {
    // A reply counts even after its fetch has expired. Otherwise a peer that is slower than
    // FETCH_TIMEOUT_NANOS would fill no gap, and writers that need this replica would stall.
    LogReplica replica = replicas.get(reply.request().log());
    if (replica == null) {
      return;
    }
    Fetch fetch = fetches.get(replica.log);
    if (fetch != null && isBackground(replica, reply.request())) {
      long byteCount = reply.entries().stream().mapToLong(EntrySizes::estimateBytes).sum();
      backgroundBudgetBytes += LogReplica.MAX_FETCH_BYTES - byteCount;
    }
    // The replies to other fetches may have taken the space since this one was sent.
    boolean hasProgressed =
        hasSpace(replica, reply.request().fromOffset())
            && replica.storeFetched(admission.limitEntries(replica, peer.getNodeId(), reply));
    comparator.handleFetched(replica, peer, reply);
    if (hasProgressed) {
      fetchedEntryCount += reply.entries().size();
      fetches.remove(replica.log);
      if (isJournalCongested()) {
        countUntilSynced();
      }
      onFilled.accept(replica);
      checkReplica(replica);
    } else if (fetch != null && fetch.request().equals(reply.request())) {
      fetches.remove(replica.log);
      failureCounts.merge(replica.log, 1, Integer::sum);
    }
  }
}
