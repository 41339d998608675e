package io.sealflow.worker.arrival;

import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a replica's votes for its output, which are the writer's appends and a standby's
 * confirmations, until the replica has durably recorded the input behind them.
 */
final class OutputGate {
  /** A standby whose disk stalls keeps its credit, because the other two commit its rows. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  private final ShardContext context;
  private final OutputDifference difference;
  private final boolean isEnabled;
  private final List<Runnable> queuedSends = new ArrayList<>();
  private long queuedBytes;
  private int heldStreamStartCount;
  private long releasedCount;
  private boolean isClosed;

  OutputGate(ShardContext context, OutputDifference difference, boolean isEnabled) {
    this.context = context;
    this.difference = difference;
    this.isEnabled = isEnabled;
  }

  /** Returns whether the next output to append has not been released. */
  boolean isHeadHeld() {
    return isEnabled && difference.getHead() != null && difference.getHeadIndex() >= releasedCount;
  }

  boolean hasHeldStreamStart() {
    return heldStreamStartCount > 0;
  }

  boolean hasCapacity() {
    return queuedBytes < MAX_QUEUED_BYTES;
  }

  void sendConfirmation(int writerId, Confirmation confirmation) {
    if (!isEnabled) {
      context.sendMessage(writerId, confirmation);
      return;
    }
    int startCount = confirmation.start() == null ? 0 : 1;
    heldStreamStartCount += startCount;
    queuedBytes += MESSAGE_OVERHEAD_BYTES + confirmation.hashes().length;
    queuedSends.add(
        () -> {
          heldStreamStartCount -= startCount;
          context.sendMessage(writerId, confirmation);
        });
    context.listener().onReady();
  }

  /**
   * Returns an action that releases what is held now and then runs {@code onReleased}, or null if
   * nothing is held.
   */
  @Nullable Runnable pollRelease(Runnable onReleased) {
    long producedCount = difference.getProducedCount();
    if (!isEnabled || (producedCount == releasedCount && queuedSends.isEmpty())) {
      return null;
    }
    List<Runnable> sends = List.copyOf(queuedSends);
    queuedSends.clear();
    queuedBytes = 0;
    return () -> {
      if (!isClosed) {
        releasedCount = producedCount;
        sends.forEach(Runnable::run);
        onReleased.run();
      }
    };
  }

  /** Discards the pending release, because a stopped replica does not vote. */
  void close() {
    isClosed = true;
  }
}
