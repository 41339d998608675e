package io.sealflow.worker.poison;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.computed.ComputedLogs;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the local journal holds every entry of a shard's computed logs for which this
 * replica may have voted. Only workers store those logs, and any start may have an old or empty
 * disk, or follow another node. Either of two conditions suffices:
 *
 * <ul>
 *   <li>The replica has processed all input that existed at its start.
 *   <li>It has computed all entries that both peers hold, and at most one of the three has started
 *       without the shard's files. The other voter for each entry is then among them.
 * </ul>
 */
public final class VoteRecovery {
  private static final String FILE_NAME = CheckpointStore.REPLICA_PREFIX + "votes";

  /** How a process has got a shard. */
  public enum Origin {
    /** It is among the first replicas of the shard. */
    NEW_SHARD,
    /** The shard is older than the process, and younger than the contents of its disk. */
    MISSED_STAGE,
    /** The shard's files must exist, unless they were on another node or disk. */
    STARTED_STAGE
  }

  /** The stored form of {@link ComputedLogs#setVotesLost}. */
  public record Contents(boolean hasLostVotes) {}

  private final ShardContext context;
  private final CheckpointStore store;
  private final ComputedLogs logs;
  private boolean isRecovered;
  private boolean hasLostVotes;
  private EventLoop.@Nullable Timer endQuery;

  /** Tests whether a frontier includes the input at the start; null while that is unknown. */
  private @Nullable Predicate<Frontier> includesStartInput;

  VoteRecovery(ShardContext context, CheckpointStore store, ComputedLogs logs, Origin origin) {
    this.context = context;
    this.store = store;
    this.logs = logs;
    isRecovered = origin == Origin.NEW_SHARD;
    Contents stored = store.readReplicaFile(FILE_NAME, Contents.class);
    setVotesLost(
        stored == null
            ? origin == Origin.STARTED_STAGE && store.getDirectory().listNames().isEmpty()
            : stored.hasLostVotes,
        stored == null);
  }

  boolean isRecovered() {
    return isRecovered;
  }

  /**
   * Checks the conditions.
   *
   * @param stoppedIncarnation a start that had recovered, and has voted for nothing beyond the
   *     stored failure; 0 if there is none
   */
  void updateState(ReplicaRun run, long stoppedIncarnation) {
    NodeRecord node = context.metadata().getNode(context.node().node().id());
    // Metadata that names this process includes each step that an earlier one has applied.
    if (isRecovered || node == null || node.incarnation() != context.node().incarnation()) {
      return;
    }
    if (includesStartInput == null && endQuery == null) {
      findStartInput();
    }
    isRecovered =
        (stoppedIncarnation != 0 && stoppedIncarnation == node.previousIncarnation())
            || (includesStartInput != null && includesStartInput.test(run.getCompletedFrontier()))
            || run.getOutputs().stream()
                .allMatch(log -> log.getPosition().offset() >= log.getPeerStoredOffset());
    if (isRecovered) {
      close();
      setVotesLost(false, hasLostVotes);
    }
  }

  void restart() {
    close();
    endQuery = null;
    includesStartInput = null;
    isRecovered = false;
    setVotesLost(true, !hasLostVotes);
  }

  void close() {
    if (endQuery != null) {
      endQuery.cancel();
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

  private void setVotesLost(boolean isLost, boolean isChanged) {
    hasLostVotes = isLost;
    context.getOutputLogs().forEach(log -> logs.setVotesLost(log, isLost));
    if (isChanged) {
      store.writeReplicaFile(FILE_NAME, Contents.class, new Contents(isLost));
      store.syncReplicaFile(FILE_NAME);
    }
  }
}
