package io.sealflow.storage.replica;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.logclient.writer.PeerOutbox;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages.ComparedOffset;
import io.sealflow.protocol.log.LogMessages.ComparedOffsets;
import io.sealflow.protocol.log.LogMessages.CopyStatus;
import io.sealflow.protocol.log.LogMessages.EntryHash;
import io.sealflow.protocol.log.LogMessages.EntryHashes;
import io.sealflow.protocol.log.LogMessages.FetchEntries;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.protocol.log.LogMessages.UncomparedEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.storage.journal.Journal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the replicas agree on the entries of a writer with a restricted credential, which may have
 * sent different ones to each. A replica accepts one entry for each offset, so at most one can be
 * on two of the three. That one is <i>compared</i>, and replaces the third. Replicas compare in
 * offset order, so each entry has been validated against its final predecessors.
 *
 * <p>Replicas send each other hashes along with their acknowledgements. One that makes no progress
 * from those fetches the entries themselves.
 *
 * <p>An entry of an open segment is served only once two replicas have synced their comparison. A
 * recovery can therefore discard an entry that two intact replicas have not compared, and the loss
 * of one disk leaves a replica that knows which of two different entries was served.
 */
final class EntryComparator {
  private static final RecordCodec<LogEntry> ENTRY_CODEC = RecordCodec.of(LogEntry.class);

  /** A writer's window. */
  private static final int MAX_HASHED_ENTRY_COUNT = 1024;

  private static final int ENCODED_HASH_BYTES = 48;
  private static final int ENCODED_OFFSET_BYTES = 16;

  /** The hashes of the uncompared entries in the open segment of one log. */
  private static final class TailHashes {
    final long epoch;

    /** By offset, and then by node id. */
    final TreeMap<Long, Map<Integer, ByteBuffer>> hashes = new TreeMap<>();

    long sentOffset;

    TailHashes(long epoch) {
      this.epoch = epoch;
    }

    void addHash(long offset, int nodeId, ByteBuffer hash) {
      Map<Integer, ByteBuffer> hashesByNode = hashes.computeIfAbsent(offset, _ -> new HashMap<>());
      hashesByNode.put(nodeId, hash);
      if (hashes.size() > MAX_HASHED_ENTRY_COUNT) {
        hashes.pollFirstEntry();
      }
    }

    boolean hasEqualCopy(long offset, int nodeId) {
      Map<Integer, ByteBuffer> hashesByNode = hashes.getOrDefault(offset, Map.of());
      return Collections.frequency(hashesByNode.values(), hashesByNode.get(nodeId)) > 1;
    }
  }

  private final NodeContext context;
  private final int nodeId;
  private final Journal journal;
  private final SyncScheduler syncs;
  private final LogMap<LogReplica> replicas;
  private final VoteMemory votes;
  private final Consumer<LogReplica> onCompared;
  private final PeerOutbox<EntryHash> outbox;
  private final PeerOutbox<ComparedOffset> offsetOutbox;
  private final MessageDigest digest;
  private final WireWriter encodedEntry = new WireWriter();
  private final Map<LogId, TailHashes> tailHashes = new HashMap<>();

  /** By log, the first uncompared offsets at the previous check. */
  private final Map<LogId, List<Long>> pendingOffsets = new HashMap<>();

  /** By log, the latest entry that a check has found waiting for a peer's comparison. */
  private final Map<LogId, FetchEntries> unconfirmedEntries = new HashMap<>();

  EntryComparator(
      NodeContext context,
      Journal journal,
      SyncScheduler syncs,
      LogMap<LogReplica> replicas,
      VoteMemory votes,
      Consumer<LogReplica> onCompared) {
    this.votes = votes;
    this.context = context;
    this.journal = journal;
    this.syncs = syncs;
    this.replicas = replicas;
    this.onCompared = onCompared;
    nodeId = context.node().id();
    outbox = new PeerOutbox<>(context.loop(), EntryHashes::new);
    offsetOutbox = new PeerOutbox<>(context.loop(), ComparedOffsets::new);
    context
        .network()
        .setHandler(
            ComparedOffsets.class,
            (_, message) -> message.offsets().forEach(this::handleComparedOffset));
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
    context
        .network()
        .setHandler(
            EntryHashes.class,
            (peer, message) ->
                message.hashes().forEach(hash -> handleHash(peer.getNodeId(), hash)));
  }

  /** Sends the hashes of the new entries of {@code tail}, once they are durable. */
  void sendHashes(LogReplica replica, SegmentTail tail) {
    long comparedOffset = replica.getComparedOffset(tail.epoch);
    if (comparedOffset >= tail.getOffset() || !isVoting(replica, tail.epoch)) {
      return;
    }
    TailHashes known = getTailHashes(replica.log, tail.epoch);
    long fromOffset =
        Math.max(
            Math.max(comparedOffset, known.sentOffset), tail.getOffset() - MAX_HASHED_ENTRY_COUNT);
    known.sentOffset = tail.getOffset();
    List<EntryHash> hashes = new ArrayList<>();
    for (long offset = fromOffset; offset < known.sentOffset; offset++) {
      LogEntry entry = replica.readUncompared(tail.epoch, offset);
      if (entry != null) {
        hashes.add(new EntryHash(replica.log, tail.epoch, offset, computeHash(entry).array()));
      }
    }
    journal.sync(
        () -> {
          for (EntryHash hash : hashes) {
            sendToPeers(tail, outbox, hash, ENCODED_HASH_BYTES);
            handleHash(nodeId, hash);
          }
        });
  }

  /** Describes the first uncompared entry of {@code tail} to a recovery; null if there is none. */
  @Nullable UncomparedEntry findFirstUncompared(LogReplica replica, SegmentTail tail) {
    long offset = replica.getComparedOffset(tail.epoch);
    LogEntry entry = replica.readUncompared(tail.epoch, offset);
    if (entry == null) {
      return null;
    }
    ProducerState state = replica.computeState(tail, offset);
    return state == null ? null : new UncomparedEntry(computeHash(entry).array(), state);
  }

  /** Fetches the entries whose comparison has not advanced since the previous call. */
  void checkReplica(LogReplica replica) {
    if (!replica.needsComparison()) {
      return;
    }
    replica.resumeTruncation();
    confirmComparison(replica, replica.getRecord().epoch());
    requestComparedOffsets(replica);
    List<FetchEntries> runs = replica.findUncomparedEntries();
    List<Long> previousOffsets =
        pendingOffsets.put(replica.log, runs.stream().map(FetchEntries::fromOffset).toList());
    for (FetchEntries run : runs) {
      if (!isVoting(replica, run.epoch())
          || (previousOffsets != null && previousOffsets.contains(run.fromOffset()))) {
        getPeers(replica.getRecord().getReplicaNodes(run.fromOffset()))
            .forEach(peer -> peer.send(run.withIncarnation(context.incarnation())));
      }
    }
  }

  /** Compares the entries of {@code reply} with the local ones, once those are durable. */
  void handleFetched(LogReplica replica, Peer peer, FetchedEntries reply) {
    if (!replica.needsComparison()) {
      return;
    }
    long epoch = reply.request().epoch();
    replica.addEvidence(epoch, CommitEvidence.ofPeerConfirmation(reply.status().confirmedOffset()));
    journal.sync(
        () -> {
          long previousOffset = replica.getComparedOffset(epoch);
          compareEntries(replica, peer.getNodeId(), reply);
          if (replica.getComparedOffset(epoch) > previousOffset) {
            boolean hasUsedHashes = compareHashes(replica, epoch);
            onCompared.accept(replica);
            if (!hasUsedHashes) {
              confirmComparison(replica, epoch);
              replica.findUncomparedEntries().stream()
                  .filter(run -> run.epoch() == epoch)
                  .forEach(peer::send);
            }
          }
        });
  }

  /** Replaces a lost {@link ComparedOffset} by the status in the reply to a fetch. */
  private void requestComparedOffsets(LogReplica replica) {
    if (replica.getCommittedOffset() < replica.getEvidence().getUnconfirmedCommitOffset()) {
      long offset = replica.getCommittedOffset();
      var request = new FetchEntries(replica.log, replica.getRecord().epoch(), offset, offset + 1);
      if (request.equals(unconfirmedEntries.put(replica.log, request))) {
        getPeers(replica.getRecord().getReplicaNodes(offset))
            .forEach(peer -> peer.send(request.withIncarnation(context.incarnation())));
      }
    }
  }

  private void confirmComparison(LogReplica replica, long epoch) {
    SegmentTail tail = replica.getTail();
    long comparedOffset = replica.getComparedOffset(epoch);
    if (tail == null || !isOpen(replica, epoch) || comparedOffset == Long.MAX_VALUE) {
      return;
    }
    var compared =
        new ComparedOffset(replica.log, epoch, Math.min(comparedOffset, tail.getOffset()));
    if (compared.offset() > replica.getEvidence().confirmedOffset()) {
      journal.setWatermark(
          replica.log, ReplicaAttachment.encodeWatermark(epoch, compared.offset()));
      syncs.syncWithNextGroup(
          () -> {
            if (isOpen(replica, epoch)) {
              votes.recordConfirmation(replica.log, compared.offset());
              replica.addEvidence(epoch, CommitEvidence.ofConfirmation(compared.offset()));
              sendToPeers(tail, offsetOutbox, compared, ENCODED_OFFSET_BYTES);
            }
          });
    }
  }

  private void handleComparedOffset(ComparedOffset compared) {
    LogReplica replica = replicas.get(compared.log());
    if (replica != null) {
      replica.addEvidence(compared.epoch(), CommitEvidence.ofPeerConfirmation(compared.offset()));
    }
  }

  private void handleHash(int senderId, EntryHash hash) {
    LogReplica replica = replicas.get(hash.log());
    if (replica != null && isVoting(replica, hash.epoch())) {
      getTailHashes(hash.log(), hash.epoch())
          .addHash(hash.offset(), senderId, ByteBuffer.wrap(hash.hash()));
      compareHashes(replica, hash.epoch());
    }
  }

  /** Returns whether the known hashes have advanced the compared offset. */
  private boolean compareHashes(LogReplica replica, long epoch) {
    if (!isVoting(replica, epoch)) {
      return false;
    }
    TailHashes known = getTailHashes(replica.log, epoch);
    long tailOffset = requireNonNull(replica.getTail()).getOffset();
    long startOffset = Math.min(replica.getComparedOffset(epoch), tailOffset);
    long offset = startOffset;
    while (offset < tailOffset && known.hasEqualCopy(offset, nodeId)) {
      replica.setComparedOffset(epoch, ++offset);
    }
    known.hashes.headMap(offset).clear();
    if (offset > startOffset) {
      confirmComparison(replica, epoch);
    }
    return offset > startOffset;
  }

  private void compareEntries(LogReplica replica, int peerId, FetchedEntries reply) {
    long epoch = reply.request().epoch();
    CopyStatus status = reply.status();
    if (isOpen(replica, epoch) && status.isFenced()) {
      // The peer may have got the entries after it has reported its tail to a recovery.
      return;
    }
    if (reply.checkpoint() != null) {
      replica.skipTruncatedEntries(reply.checkpoint());
    }
    long fromOffset = reply.request().fromOffset();
    long offset = replica.getComparedOffset(epoch);
    while (offset >= fromOffset && offset - fromOffset < reply.entries().size()) {
      LogEntry local = replica.readUncompared(epoch, offset);
      if (local == null) {
        return;
      }
      LogEntry remote = reply.entries().get((int) (offset - fromOffset));
      Map<Integer, ByteBuffer> hashes =
          Map.of(nodeId, computeHash(local), peerId, computeHash(remote));
      boolean isEqual = countDistinct(hashes) == 1;
      if (offset < status.comparedOffset()) {
        if (!isEqual) {
          replica.replaceEntry(epoch, offset, remote);
        }
      } else if (!(isEqual
          ? isQuorum(replica, epoch, offset, status)
          : winsTie(replica, epoch, offset, status, hashes))) {
        return;
      }
      replica.setComparedOffset(epoch, ++offset);
    }
  }

  /**
   * Returns whether equal copies here and on the peer decide an entry. Before a fence it may then
   * be served at once, so both must be in tails that a recovery would find.
   */
  private boolean isQuorum(LogReplica replica, long epoch, long offset, CopyStatus peerStatus) {
    return !isOpen(replica, epoch)
        || (isVoting(replica, epoch) && peerStatus.isIntact() && offset < peerStatus.tailOffset());
  }

  /** If a recovery finds three different valid entries, that of the first replica prevails. */
  private boolean winsTie(
      LogReplica replica,
      long epoch,
      long offset,
      CopyStatus peerStatus,
      Map<Integer, ByteBuffer> hashes) {
    SegmentTail tail = replica.getTail();
    if (replica.isOpen()
        || tail == null
        || tail.epoch != epoch
        || tail.segment.indexOfNode(nodeId) != 0
        || offset != peerStatus.comparedOffset()
        || offset >= peerStatus.tailOffset()) {
      return false;
    }
    // A hash from before the fence may be that of an entry that has since turned out to be invalid.
    TailHashes known = getTailHashes(replica.log, replica.getRecord().epoch());
    hashes.forEach((holderId, hash) -> known.addHash(offset, holderId, hash));
    return countDistinct(known.hashes.getOrDefault(offset, hashes))
        == tail.segment.replicas().size();
  }

  private static int countDistinct(Map<Integer, ByteBuffer> hashes) {
    return Set.copyOf(hashes.values()).size();
  }

  private static boolean isOpen(LogReplica replica, long epoch) {
    return replica.isOpen() && replica.getRecord().epoch() == epoch;
  }

  private boolean isVoting(LogReplica replica, long epoch) {
    return isOpen(replica, epoch) && replica.hasIntactTail(context.incarnation());
  }

  private TailHashes getTailHashes(LogId log, long epoch) {
    return tailHashes.compute(
        log, (_, known) -> known != null && known.epoch == epoch ? known : new TailHashes(epoch));
  }

  private <T> void sendToPeers(SegmentTail tail, PeerOutbox<T> target, T item, int byteCount) {
    for (WrittenLog.Replica peer : tail.segment.replicas()) {
      if (peer.nodeId() != nodeId) {
        target.add(context.network().getPeer(peer.nodeId()), item, byteCount);
      }
    }
  }

  private List<Peer> getPeers(List<Integer> replicaIds) {
    return replicaIds.stream().filter(id -> id != nodeId).map(context.network()::getPeer).toList();
  }

  ByteBuffer computeHash(LogEntry entry) {
    encodedEntry.reset();
    ENTRY_CODEC.encode(entry, encodedEntry);
    digest.update(encodedEntry.getBuffer(), 0, encodedEntry.size());
    return ByteBuffer.wrap(digest.digest());
  }
}
