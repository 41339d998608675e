package io.sealflow.worker.computed;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A computed log that another run on this node stores and votes for. This run only tracks its own
 * position, until it takes the log over.
 */
public final class FollowingLog implements OutputLog {
  private final ComputedLogs owner;
  private final ShardContext context;
  private final Journal journal;
  private final LogId log;
  private final SpilledEntries spilled;
  private OutputPosition end;
  private long committedOffset;
  private @Nullable OutputLog own;
  private boolean isStopped;

  FollowingLog(
      ComputedLogs owner,
      ShardContext context,
      Journal journal,
      LogId log,
      OutputPosition start,
      SpilledEntries spilled) {
    this.owner = owner;
    this.context = context;
    this.journal = journal;
    this.log = log;
    this.spilled = spilled;
    end = start;
    committedOffset = start.offset();
  }

  /** Starts to store and vote. All output so far must be committed, and the other run closed. */
  public void takeOver() {
    own = owner.openLog(context, log, end, spilled);
  }

  @Override
  public void appendRows(Batch rows) {
    if (own != null) {
      own.appendRows(rows);
    } else {
      end = ComputedLog.computeNextPosition(end, new LogEntry.Rows(BatchCodec.encode(rows)));
    }
  }

  @Override
  public void appendMarker(long step) {
    if (own != null) {
      own.appendMarker(step);
    } else {
      end = ComputedLog.computeNextPosition(end, new LogEntry.StepComplete(step));
    }
  }

  @Override
  public BooleanSupplier createCommitBarrier() {
    OutputPosition position = end;
    return own != null ? own.createCommitBarrier() : () -> isCommitted(position);
  }

  private boolean isCommitted(OutputPosition position) {
    if (position.offset() <= committedOffset) {
      return true;
    }
    ComputedLog leader = owner.findLog(log);
    if (leader == null || leader.getCommittedOffset() < position.offset()) {
      return false;
    }
    if (journal.getTag(log, position.offset() - 1, position.hash()) != position.hash()) {
      String detail = "a second run has other entries below offset " + position.offset();
      // A barrier's caller does not expect the replica to stop.
      context.node().loop().execute(() -> reportDivergence(detail));
      return false;
    }
    committedOffset = position.offset();
    return true;
  }

  private void reportDivergence(String detail) {
    if (!isStopped) {
      context.listener().onDiverged(log, detail);
    }
  }

  @Override
  public long getCommittedOffset() {
    return own != null ? own.getCommittedOffset() : committedOffset;
  }

  @Override
  public OutputPosition getPosition() {
    return own != null ? own.getPosition() : end;
  }

  /** The journal holds what the other run has computed, however far behind this one is. */
  @Override
  public long getPeerStoredOffset() {
    if (own != null) {
      return own.getPeerStoredOffset();
    }
    ComputedLog leader = owner.findLog(log);
    return leader != null && leader.getPosition().offset() >= leader.getPeerStoredOffset()
        ? 0
        : Long.MAX_VALUE;
  }

  @Override
  public boolean isComplete() {
    OutputLog leader = owner.findLog(log);
    return leader != null && leader.isComplete();
  }

  @Override
  public boolean hasCredit() {
    return own == null || own.hasCredit();
  }

  @Override
  public boolean hasReserve() {
    return own == null || own.hasReserve();
  }

  @Override
  public boolean hasQueuedEntries() {
    return own != null && own.hasQueuedEntries();
  }

  @Override
  public boolean loadSpilledOutput() {
    return own != null && own.loadSpilledOutput();
  }

  /** The other run's entries say nothing about the failed component's. */
  @Override
  public boolean isRecomputing() {
    return own != null && own.isRecomputing();
  }

  @Override
  public long getRepairedEntryCount() {
    return own == null ? 0 : own.getRepairedEntryCount();
  }

  @Override
  public boolean hasUnresolvedMismatch() {
    return own != null && own.hasUnresolvedMismatch();
  }

  @Override
  public void stop() {
    isStopped = true;
    if (own != null) {
      own.stop();
    }
  }

  @Override
  public void close() {
    stop();
    if (own != null) {
      own.close();
    }
  }
}
