package io.sealflow.worker;

import io.sealflow.worker.ShardState.Inheriting;
import io.sealflow.worker.ShardState.Running;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.CheckpointEndpoint;
import io.sealflow.worker.checkpoint.CheckpointScrubber;
import io.sealflow.worker.checkpoint.CheckpointServer;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.checkpoint.ResumeOffsets;
import io.sealflow.worker.progress.InputPosition;
import io.sealflow.worker.progress.LagTrend;
import io.sealflow.worker.progress.ProgressMessages.CheckpointOffer;
import io.sealflow.worker.progress.ProgressMessages.ReplicaProgress;
import io.sealflow.worker.progress.ReplicaLag;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part in copying checkpoints. It serves its own in the background, compares its
 * progress with that of its peers, and decides when to download which of theirs.
 */
final class StateTransfer
    implements CheckpointEndpoint, CheckpointDownload.Listener, CheckpointScrubber.Target {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateTransfer.class);

  /** A replica is current if it has applied the steps that were committed about 3 s ago. */
  private static final int CURRENT_TICKS = 19;

  /**
   * About 30 s. An idle replica that is needed for the quorum waits this long for a checkpoint with
   * the writer's output order, and then loads its spilled output within the node's budget.
   */
  private static final int COPY_TIMEOUT_TICKS = 190;

  /** About 5 s. After this part of that wait, the replica matches the rows of the log on disk. */
  private static final int LOG_ROW_TIMEOUT_TICKS = 32;

  /** About 30 s. For this long, a replica whose disk had no space for a copy only replays. */
  private static final int COPY_BACKOFF_TICKS = 190;

  /** About 2 s. The backoff after an abandoned copy doubles from this to the one above. */
  private static final int MIN_COPY_BACKOFF_TICKS = 12;

  /** The host of the replica. */
  interface Owner {
    ShardState getState();

    /** Returns whether the replica runs jars that a correction replaces at its switch point. */
    boolean awaitsSwitch();

    /**
     * Returns whether the replica is on its way to a stop, so that it has not passed the record.
     */
    boolean awaitsPoisonRecord();

    /** The store has the staged files of {@code manifest}. */
    void onDownloaded(Manifest manifest);

    /** A spill file of the checkpoint, which the running state may also use, is corrupt. */
    void onCorruptSpillFile();
  }

  private final ShardContext context;
  private final CheckpointStore store;
  private final ShardReport report;
  private final Owner owner;
  private final CheckpointServer server;
  private final LagTrend trend = new LagTrend();
  private final ReplicaLag lag = new ReplicaLag();
  private final Queue<Long> recentLastSteps = new ArrayDeque<>();
  private long copyWaitTickCount;
  private int copyBackoffTickCount;
  private int nextCopyBackoffTicks = MIN_COPY_BACKOFF_TICKS;
  private long lastEmittedRowCount;

  StateTransfer(
      ShardContext context,
      CheckpointStore store,
      ShardScheduler scheduler,
      ShardReport report,
      Owner owner) {
    this.context = context;
    this.store = store;
    this.report = report;
    this.owner = owner;
    server = new CheckpointServer(context.node(), store, scheduler, true);
  }

  @Override
  public CheckpointServer getServer() {
    return server;
  }

  @Override
  public @Nullable CheckpointDownload getDownload() {
    return owner.getState().download();
  }

  /** A running replica without a checkpoint writes a new one from its state. */
  @Override
  public void onCorruptionReport(Manifest.StoredFile stateFile) {
    store.discardIfCorrupt(stateFile, owner::onCorruptSpillFile);
  }

  @Override
  public CheckpointStore getStore() {
    return store;
  }

  /** A start finds no checkpoint, and so copies a peer's. */
  @Override
  public void onCorruptManifest() {
    owner.onCorruptSpillFile();
  }

  void onTick(boolean isDiskShort) {
    server.onTick(isDiskShort);
    recentLastSteps.add(context.metadata().getLastStep());
    if (recentLastSteps.size() > CURRENT_TICKS) {
      recentLastSteps.remove();
    }
    lag.removeStalePeers(context.getPeerNodes(), getNowNanos());
    if (owner.getState() instanceof Running running) {
      updateUnmatchedRowLimit(running);
      InputPosition position = getPosition();
      trend.update(position, lag.findCurrentPeerPosition(), getNowNanos());
      report.setDelayingOutput(trend.isFallingBehind() && lag.isNeededForQuorum(position));
    }
    CheckpointDownload download = owner.getState().download();
    if (download != null) {
      download.onTick();
    }
  }

  private void updateUnmatchedRowLimit(Running running) {
    long emittedRowCount = running.replica().getEmittedRowCount();
    CheckpointDownload download = running.download();
    boolean isWaiting =
        !lag.hasTwoVotingPeers()
            && emittedRowCount == lastEmittedRowCount
            && (download == null || !download.hasSource());
    lastEmittedRowCount = emittedRowCount;
    copyWaitTickCount = isWaiting ? copyWaitTickCount + 1 : 0;
    running.replica().setUnmatchedRowsLimited(copyWaitTickCount < COPY_TIMEOUT_TICKS);
    if (copyWaitTickCount >= LOG_ROW_TIMEOUT_TICKS) {
      running.replica().liftLogRowLimits();
    }
  }

  /** A lagging replica will have no final checkpoint, so its files are of no use to a child. */
  @Override
  public boolean offersCheckpoint(int nodeId) {
    return context.getPeerNodes().contains(nodeId) || context.isSwitching() || isNeededForQuorum();
  }

  boolean isNeededForQuorum() {
    return lag.isNeededForQuorum(getPosition());
  }

  /** Returns whether both peers run and have a checkpoint beyond {@code frontier}. */
  boolean isOvertaken(Frontier frontier) {
    return lag.isOvertaken(InputPosition.of(frontier));
  }

  /** Returns null unless the replica runs and can vote. */
  @Nullable ReplicaProgress getProgress(boolean isNodeCurrent) {
    if (!(owner.getState() instanceof Running running)
        || !running.replica().isOutputComplete()
        || running.replica().isAtUnmatchedRowLimit()) {
      return null;
    }
    Manifest manifest = store.getManifest();
    return new ReplicaProgress(
        context.id(),
        getPosition(),
        manifest == null || owner.awaitsPoisonRecord()
            ? null
            : new CheckpointOffer(InputPosition.of(manifest.frontier()), manifest.getSizeBytes()),
        isNodeCurrent && isCurrent(),
        running.checkpointer().getRequestDelayNanos(),
        running.download() == null ? lag.findAwaitedNode() : null,
        running.download() != null);
  }

  /** Returns the download that is to run beside the replay of {@code running}, or null. */
  @Nullable CheckpointDownload updateDownload(Running running, boolean isBusy) {
    CheckpointDownload download = running.download();
    if (owner.awaitsSwitch()) {
      // Peers that have switched no longer vote for the offsets of the switch point.
      return download == null
          ? startDownload("a peer may reach the corrected jar first")
          : download;
    }
    if (!running.replica().isOutputComplete()) {
      return download;
    }
    if (running.replica().isAtUnmatchedRowLimit()) {
      return download == null
          ? startDownload("it produces its output in another order than its peers")
          : download;
    }
    if (copyBackoffTickCount > 0) {
      continueCopyBackoff(running, isBusy);
      return null;
    }
    boolean isCopyDue = lag.update(getPosition(), isBusy, getNowNanos());
    if (download == null) {
      return isCopyDue ? startDownload("that is faster than replaying its backlog") : null;
    }
    if (download.hasSource() || !getSourceNodes().isEmpty()) {
      return download;
    }
    download.cancel();
    copyBackoffTickCount = nextCopyBackoffTicks;
    nextCopyBackoffTicks = Math.min(COPY_BACKOFF_TICKS, 2 * nextCopyBackoffTicks);
    return null;
  }

  /**
   * Returns the next state of {@code inheriting}. The handover ends only when two replicas have a
   * checkpoint, so a single peer's must suffice if the predecessors' checkpoints are lost.
   */
  Inheriting updateDownload(Inheriting inheriting) {
    return inheriting.download() == null && inheriting.predecessors().hasUnavailableCheckpoint()
        ? new Inheriting(
            inheriting.predecessors(), startDownload("no node offers a predecessor's checkpoint"))
        : inheriting;
  }

  /** Only a replica that has no disk space to replay either may wait for a copy meanwhile. */
  private void continueCopyBackoff(Running running, boolean isBusy) {
    copyBackoffTickCount--;
    CheckpointDownload download = running.download();
    if (download != null) {
      download.cancel();
    }
    if (running.replica().isOutOfSpillSpace() || (download == null && lag.isSuspended())) {
      lag.update(getPosition(), isBusy, getNowNanos());
    } else {
      lag.reset();
    }
  }

  CheckpointDownload startDownload(String reason) {
    LOGGER.info("{} restores from a peer: {}", context.getDescription(), reason);
    report.recordDownload();
    return new CheckpointDownload(context.node(), context.id(), store, this);
  }

  /** Returns whether the replica is to wait for a peer's checkpoint instead of replaying. */
  boolean isReplaySuspended() {
    return lag.isSuspended();
  }

  /** Discards what was measured of the replica's last run. */
  void resetLag() {
    lag.reset();
  }

  /** Stops serving the files of earlier checkpoints. */
  void releaseFiles() {
    server.releaseFiles();
  }

  void deleteOwnCheckpoint() {
    releaseFiles();
    store.deleteCheckpoint();
  }

  void onProgress(int nodeId, ReplicaProgress progress) {
    lag.onProgress(nodeId, progress, getNowNanos());
    if (Objects.equals(progress.awaitedNode(), context.node().node().id())
        && owner.getState() instanceof Running running) {
      running.checkpointer().requestCheckpoint();
    }
    if (!progress.isDownloading()) {
      server.endLease(nodeId);
    }
  }

  @Override
  public void onChunkReceived() {
    report.recordRebuildWork();
  }

  @Override
  public List<Integer> getSourceNodes() {
    if (!(owner.getState() instanceof Running running) || owner.awaitsSwitch()) {
      return context.getPeerNodes();
    }
    if (!running.replica().isAtUnmatchedRowLimit()) {
      return lag.findSourceNodes(getPosition());
    }
    // The other standby may have the same order as this one.
    List<Integer> writers = running.replica().getUnconfirmedWriters();
    return writers.isEmpty() ? context.getPeerNodes() : writers;
  }

  /**
   * A running replica has reported its own checkpoint, and truncation may count on that one, so it
   * accepts only a checkpoint that needs no earlier input.
   */
  @Override
  public boolean isUsable(Manifest offered) {
    if (copyBackoffTickCount > 0 && isOptional()) {
      return false;
    }
    Manifest own = store.getManifest();
    // A peer on its way to a switch point may need this replica's votes to get there.
    boolean hasFingerprint =
        owner.getState() instanceof Running
            ? offered.getProgramFingerprint().equals(context.getFingerprint())
            : context.isFingerprintCurrent(offered.getProgramFingerprint());
    return hasFingerprint
        && !ResumeOffsets.isExpired(context, offered.frontier(), offered.outputs())
        && (!(owner.getState() instanceof Running running)
            || owner.awaitsSwitch()
            || (isAheadOf(offered, running.replica())
                && running.limit().allowsCopy(offered.frontier())
                && (own == null || offered.hasReached(own))));
  }

  private boolean isAheadOf(Manifest offered, ShardReplica replica) {
    long[] offsets = replica.getCommittedOffsets();
    return InputPosition.of(offered.frontier()).isAheadOf(getPosition())
        || (replica.isAtUnmatchedRowLimit()
            // From a checkpoint before the unmatched rows, it would produce the same order again.
            && (replica.getUnconfirmedWriters().isEmpty()
                ? !offered.isAtPosition(replica.getFrontier(), offsets)
                : offered.frontier().hasReached(replica.getFrontier()))
            && IntStream.range(0, offsets.length)
                .allMatch(index -> offered.outputs().get(index).offset() >= offsets[index]));
  }

  @Override
  public void onDownloaded(Manifest manifest) {
    lag.recordCopy(InputPosition.of(manifest.frontier()), getNowNanos());
    nextCopyBackoffTicks = MIN_COPY_BACKOFF_TICKS;
    owner.onDownloaded(manifest);
  }

  @Override
  public void onDiskFull() {
    if (owner.getState() instanceof ShardState.Downloading) {
      deleteOwnCheckpoint();
    } else if (isOptional()) {
      copyBackoffTickCount = COPY_BACKOFF_TICKS;
    }
  }

  @Override
  public boolean isOptional() {
    return owner.getState() instanceof Running running
        && !owner.awaitsSwitch()
        && !running.replica().isAtUnmatchedRowLimit();
  }

  /** Returns whether the replica runs, and is within seconds of the end of its own input. */
  boolean isCurrent() {
    return owner.getState() instanceof Running running
        && !running.replica().isLagging()
        && (!context.readsSteps()
            || running.replica().getFrontier().step()
                >= Objects.requireNonNullElse(recentLastSteps.peek(), Long.MAX_VALUE));
  }

  private InputPosition getPosition() {
    return InputPosition.of(report.getFrontier());
  }

  private long getNowNanos() {
    return context.node().loop().getMonotonicNanos();
  }
}
