package io.sealflow.worker.poison;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.computed.VoteHistory;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.ShardContext;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the local journal holds every entry of a shard's computed logs for which this
 * replica may have voted. Only workers store those logs, and any start may have an old or empty
 * disk, or follow another node. Either of two conditions suffices:
 *
 * <ul>
 *   <li>The replica has processed all input that existed at its start.
 *   <li>It has computed all entries that both peers hold, and either no replica's history is {@link
 *       VoteHistory#LOST} or both peers' are {@link VoteHistory#COMPLETE}. The other voter for each
 *       entry is then among them, even if one further disk is an undetected copy. The end of a log
 *       at a restore point counts like that of a peer. If that point has no bound of the log, all
 *       histories start as lost.
 * </ul>
 */
public final class VoteRecovery {
  private static final String FILE_NAME = CheckpointStore.REPLICA_PREFIX + "votes";

  /** How a process has got a shard. */
  public sealed interface Origin {
    /** It is among the first replicas of the shard. */
    record NewShard() implements Origin {}

    /** The shard is older than the process, and younger than the disk that an earlier one left. */
    record MissedStage(long storedIncarnation) implements Origin {}

    /** The shard's files must exist, unless they were on another node or disk. */
    record StartedStage() implements Origin {}
  }

  /** The stored state, and the process that has written it. */
  public record Contents(boolean hasLostVotes, long incarnation) {}

  private final ShardContext context;
  private final CheckpointStore store;
  private final ComputedLogs logs;
  private VoteHistory history = VoteHistory.LOST;

  /** The previous process's state, until the metadata tells whether the disk is current. */
  private @Nullable Contents uncheckedContents;

  /** The component whose stored failure is all that the recovery rests on, or null. */
  private @Nullable String stoppedComponent;

  private EventLoop.@Nullable Timer endQuery;

  /** Tests whether a frontier includes the input at the start; null while that is unknown. */
  private @Nullable Predicate<Frontier> includesStartInput;

  VoteRecovery(ShardContext context, CheckpointStore store, ComputedLogs logs, Origin origin) {
    this.context = context;
    this.store = store;
    this.logs = logs;
    Contents stored = store.readReplicaFile(FILE_NAME, Contents.class);
    if (stored == null && origin instanceof Origin.MissedStage(long storedIncarnation)) {
      stored = new Contents(false, storedIncarnation);
    }
    if (origin instanceof Origin.NewShard) {
      setHistory(VoteHistory.COMPLETE);
    } else if (stored == null) {
      // Earlier releases did not write the file, and the archive does not keep it.
      boolean isEmpty = store.getDirectory().listNames().isEmpty();
      setHistory(isEmpty || hasUnboundedRestoredLog() ? VoteHistory.LOST : VoteHistory.UNVERIFIED);
    } else {
      uncheckedContents = stored;
      publishHistory();
      checkDisk();
    }
  }

  private boolean hasUnboundedRestoredLog() {
    ArchiveRestore restore = ArchiveRestore.findLatest(context.metadata());
    return restore != null
        && !Collections.disjoint(restore.unboundedLogs(), context.getOutputLogs());
  }

  boolean isRecovered() {
    return history == VoteHistory.COMPLETE;
  }

  /**
   * Checks the conditions.
   *
   * @param stoppedIncarnation a start that had recovered, and has voted for nothing beyond the
   *     stored failure of {@code failedComponent}; 0 if there is none
   */
  void updateState(ReplicaRun run, long stoppedIncarnation, @Nullable String failedComponent) {
    checkDisk();
    NodeRecord node = findRegistration();
    // Metadata that names this process includes each step that an earlier one has applied.
    if (isRecovered() || node == null) {
      return;
    }
    if (includesStartInput == null && endQuery == null) {
      findStartInput();
    }
    boolean wasStopped = stoppedIncarnation != 0 && node.continuesDiskOf(stoppedIncarnation);
    stoppedComponent = wasStopped ? failedComponent : null;
    boolean isRecovered =
        wasStopped
            || (includesStartInput != null && includesStartInput.test(run.getCompletedFrontier()))
            || hasComputedPeerEntries(run.getOutputs());
    if (isRecovered) {
      close();
      setHistory(VoteHistory.COMPLETE);
    }
  }

  /** Checks the second condition for {@code outputs}, for each of which it holds separately. */
  boolean hasComputedPeerEntries(List<OutputLog> outputs) {
    return findRegistration() != null
        && outputs.stream()
            .allMatch(log -> log.getPosition().offset() >= log.getPeerStoredOffset());
  }

  /** In a fused shard, the previous start has gone on voting for the other components. */
  void onFailure(String component) {
    if (stoppedComponent != null && !stoppedComponent.equals(component)) {
      stoppedComponent = null;
      setHistory(VoteHistory.UNVERIFIED);
    }
  }

  void restart() {
    close();
    endQuery = null;
    includesStartInput = null;
    stoppedComponent = null;
    setHistory(VoteHistory.LOST);
  }

  void close() {
    if (endQuery != null) {
      endQuery.cancel();
    }
  }

  private @Nullable NodeRecord findRegistration() {
    NodeRecord node = context.metadata().getNode(context.node().node().id());
    return node != null && node.incarnation() == context.node().incarnation() ? node : null;
  }

  /**
   * A disk is an old copy if it lacks what the node's previous process is known to have written.
   */
  private void checkDisk() {
    Contents stored = uncheckedContents;
    NodeRecord node = findRegistration();
    if (stored != null && node != null) {
      boolean isCurrent =
          node.continuesDiskOf(stored.incarnation) || stored.incarnation == node.incarnation();
      setHistory(isCurrent && !stored.hasLostVotes ? VoteHistory.UNVERIFIED : VoteHistory.LOST);
    }
  }

  private void findStartInput() {
    Stage.Mode mode = context.getStage().mode();
    if (mode.readsCuts()) {
      endQuery =
          context
              .feeds()
              .queryEnds(
                  context.getCutGroup(),
                  ends -> includesStartInput = frontier -> frontier.cutOffset() >= ends[0]);
    } else if (mode.readsOneLog()) {
      int shard = context.id().shard();
      endQuery =
          context
              .feeds()
              .queryEnds(
                  context.getInitialFrontier().feeds().getFirst().group(),
                  ends ->
                      includesStartInput =
                          frontier -> frontier.feeds().getFirst().getOffset(shard) >= ends[shard]);
    } else {
      long step = context.metadata().getLastStep();
      includesStartInput = frontier -> frontier.step() >= step;
    }
  }

  private void setHistory(VoteHistory newHistory) {
    history = newHistory;
    uncheckedContents = null;
    publishHistory();
    Contents contents = new Contents(history == VoteHistory.LOST, context.node().incarnation());
    if (!contents.equals(store.readReplicaFile(FILE_NAME, Contents.class))) {
      store.writeReplicaFile(FILE_NAME, Contents.class, contents);
      store.syncReplicaFile(FILE_NAME);
    }
  }

  private void publishHistory() {
    context.getOutputLogs().forEach(log -> logs.setVoteHistory(log, history));
  }
}
