package io.sealflow.worker.computed;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.computed.ComputedLogMessages.RepairReply;
import io.sealflow.worker.computed.ComputedLogMessages.RepairRequest;
import io.sealflow.worker.computed.ComputedLogMessages.Vote;
import io.sealflow.worker.computed.ComputedLogMessages.Votes;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The computed logs of one node. They share each sync, and one message of votes for each peer. */
public final class ComputedLogs implements CommittedLogs {
  /** The period at which all votes are repeated, in case one was lost. */
  private static final Duration TICK = Duration.ofMillis(160);

  private final NodeContext node;
  private final Journal journal;
  private final Map<LogId, ComputedLog> logs = new LinkedHashMap<>();
  private final Set<ComputedLog> unsyncedLogs = new LinkedHashSet<>();
  private final Map<Integer, Long> peerIncarnations = new HashMap<>();
  private final Map<LogId, VoteHistory> voteHistories = new HashMap<>();

  /** The end of each log at the time when it had all entries of its lost votes again. */
  private final Map<LogId, Long> recomputedOffsets = new HashMap<>();

  private Consumer<LogId> commitListener = _ -> {};
  private boolean isSyncing;
  private long mismatchCount;

  public ComputedLogs(NodeContext node, Journal journal) {
    this.node = node;
    this.journal = journal;
    node.network().setHandler(Votes.class, this::onVotes);
    node.network().setHandler(RepairRequest.class, this::onRepairRequest);
    node.network()
        .setHandler(
            RepairReply.class,
            (_, reply) -> visitLog(reply.log(), log -> log.onRepairReply(reply)));
    journal.addCorruptionListener(
        position -> visitLog(position.log(), log -> log.onCorruption(position.offset())));
    node.loop().scheduleRepeating(TICK, this::onTick);
  }

  /** Opens a log whose entries below {@code start} are committed. */
  public OutputLog openLog(
      ShardContext context, LogId log, OutputPosition start, SpilledEntries spilled) {
    ComputedLog opened = new ComputedLog(this, context, journal, log, start, spilled);
    logs.put(log, opened);
    return opened;
  }

  /** Opens a log that another run on this node writes. */
  public FollowingLog followLog(
      ShardContext context, LogId log, OutputPosition start, SpilledEntries spilled) {
    return new FollowingLog(this, context, journal, log, start, spilled);
  }

  /**
   * Opens a log that is known to end at {@code end}. Its local entries are committed below {@code
   * committedOffset}; what is missing is fetched from peers.
   */
  public OutputLog openEndedLog(
      ShardContext context, LogId log, long committedOffset, OutputPosition end) {
    discardUnverifiedEntries(log, committedOffset, end);
    ComputedLog opened = new ComputedLog(this, context, journal, log, end, null);
    opened.markRecovered();
    logs.put(log, opened);
    return opened;
  }

  /**
   * Prepares a closed log for a peer's checkpoint at {@code position}, below which every local
   * entry will count as committed. Deletes the entries from {@code committedOffset} on, unless the
   * running hash proves them right.
   */
  public void discardUnverifiedEntries(LogId log, long committedOffset, OutputPosition position) {
    if (position.offset() > committedOffset
        && journal.getTag(log, position.offset() - 1, ~position.hash()) != position.hash()) {
      journal.dropSuffix(log, committedOffset);
    }
  }

  public void setVoteHistory(LogId log, VoteHistory history) {
    if (history == VoteHistory.COMPLETE && mayLackDeliveredEntries(log)) {
      recomputedOffsets.put(log, getStoredOffset(log));
    }
    voteHistories.put(log, history);
  }

  private boolean mayLackDeliveredEntries(LogId log) {
    ComputedLog computed = logs.get(log);
    return switch (getVoteHistory(log)) {
      case LOST -> true;
      case UNVERIFIED -> computed != null && computed.mayPrecedeDeliveredEntries();
      case COMPLETE -> false;
    };
  }

  VoteHistory getVoteHistory(LogId log) {
    return voteHistories.getOrDefault(log, VoteHistory.UNVERIFIED);
  }

  public long getMismatchCount() {
    return mismatchCount;
  }

  @Override
  public @Nullable LogEntry readCommitted(LogId log, long offset) {
    return offset < getCommittedOffset(log) ? journal.read(log, offset) : null;
  }

  @Override
  public boolean containsCommitted(LogId log, long offset) {
    return offset < getCommittedOffset(log) && journal.contains(log, offset);
  }

  @Override
  public long getCommittedOffset(LogId log) {
    ComputedLog computed = logs.get(log);
    return computed == null ? 0 : computed.getReadableOffset();
  }

  @Override
  public long getStoredOffset(LogId log) {
    ComputedLog computed = logs.get(log);
    return computed == null ? 0 : computed.getPosition().offset();
  }

  /** Also returns true for a log that is not open. */
  @Override
  public boolean isRecovering(LogId log) {
    ComputedLog computed = logs.get(log);
    return computed == null || computed.isRecovering();
  }

  @Override
  public boolean isUpToDate(LogId log) {
    ComputedLog computed = logs.get(log);
    return computed != null && computed.isUpToDate();
  }

  @Override
  public boolean hasLostVotes(LogId log) {
    return mayLackDeliveredEntries(log)
        || getCommittedOffset(log) < recomputedOffsets.getOrDefault(log, 0L);
  }

  /**
   * Returns an offset that covers every entry of {@code log} for which this replica, or its
   * predecessor, may have voted. It is empty if those may exceed all journals that it knows of.
   */
  public OptionalLong findVoteBound(LogId log) {
    long journalEndOffset = journal.getEndOffset(log);
    if (getVoteHistory(log) == VoteHistory.COMPLETE) {
      return OptionalLong.of(journalEndOffset);
    }
    ComputedLog computed = logs.get(log);
    long peerOffset = computed == null ? Long.MAX_VALUE : computed.getPeerStoredOffset();
    return peerOffset == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(journalEndOffset, peerOffset));
  }

  @Override
  public boolean isStopped(LogId log) {
    ComputedLog computed = logs.get(log);
    return computed != null && computed.isStoppedAfterRecovery();
  }

  @Override
  public void addCommitListener(Consumer<LogId> listener) {
    commitListener = commitListener.andThen(listener);
  }

  void recordCommit(LogId log) {
    commitListener.accept(log);
  }

  /** A later run may have opened the log again. */
  void removeLog(LogId log, ComputedLog closed) {
    logs.remove(log, closed);
    unsyncedLogs.remove(closed);
  }

  @Nullable ComputedLog findLog(LogId log) {
    return logs.get(log);
  }

  void recordMismatch() {
    mismatchCount++;
  }

  void requestSync(ComputedLog log) {
    unsyncedLogs.add(log);
    if (!isSyncing) {
      isSyncing = true;
      node.loop().execute(this::syncLogs);
    }
  }

  private void syncLogs() {
    isSyncing = !unsyncedLogs.isEmpty();
    if (!isSyncing) {
      return;
    }
    Map<ComputedLog, OutputPosition> ends = new LinkedHashMap<>();
    unsyncedLogs.forEach(log -> ends.put(log, log.getPosition()));
    unsyncedLogs.clear();
    journal.sync(
        () -> {
          ends.forEach(ComputedLog::onDurable);
          sendVotes(ends.keySet());
          syncLogs();
        });
  }

  private void sendVotes(Collection<ComputedLog> votingLogs) {
    Map<Integer, List<Vote>> votesByPeer = new TreeMap<>();
    for (ComputedLog log : votingLogs) {
      Vote vote = log.createVote();
      for (int nodeId : log.getPeerNodes()) {
        List<Vote> votes = votesByPeer.computeIfAbsent(nodeId, _ -> new ArrayList<>());
        Vote earlierVote = log.pollVoteForPeerEnd(nodeId);
        if (earlierVote != null) {
          votes.add(earlierVote);
        }
        votes.add(vote);
      }
    }
    votesByPeer.forEach(
        (nodeId, votes) -> {
          long peerIncarnation = peerIncarnations.getOrDefault(nodeId, 0L);
          node.network()
              .getPeer(nodeId)
              .send(new Votes(node.incarnation(), peerIncarnation, votes));
        });
  }

  private void onTick() {
    logs.values().forEach(ComputedLog::onTick);
    sendVotes(logs.values());
  }

  private void onVotes(Peer peer, Votes message) {
    Long previous = peerIncarnations.put(peer.getNodeId(), message.senderIncarnation());
    if (previous != null && previous != message.senderIncarnation()) {
      logs.values().forEach(log -> log.onPeerRestart(peer.getNodeId()));
    }
    boolean isSentAfterStart = message.receiverIncarnation() == node.incarnation();
    for (Vote vote : message.votes()) {
      visitLog(vote.log(), log -> log.onVote(peer.getNodeId(), vote, isSentAfterStart));
    }
  }

  private void onRepairRequest(Peer peer, RepairRequest request) {
    RepairReply reply = peer.isWritable() ? LogRepair.createReply(request, this, journal) : null;
    if (reply != null) {
      peer.send(reply);
    }
  }

  private void visitLog(LogId log, Consumer<ComputedLog> action) {
    ComputedLog computed = logs.get(log);
    if (computed != null) {
      action.accept(computed);
    }
  }
}
