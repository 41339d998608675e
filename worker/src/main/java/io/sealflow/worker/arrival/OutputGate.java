package io.sealflow.worker.arrival;

import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the output of a custom component into units, each that of whole chunks or steps. It holds
 * a replica's votes, which are the writer's appends and a standby's confirmations, until their unit
 * has ended. So a frontier in the log includes no record on which its writer has failed.
 */
final class OutputGate {
  private static final long MAX_QUEUED_BYTES = 8 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  /** Bounds the memory of the frontiers while the log is blocked. Further units extend the last. */
  private static final int MAX_UNIT_COUNT = 256;

  /** The input {@code frontier} suffices to produce the first {@code endIndex} rows and markers. */
  private record Unit(long endIndex, InputPoint frontier) {}

  private final ShardContext context;
  private final OutputDifference difference;
  private final boolean isEnabled;
  private final List<Runnable> queuedSends = new ArrayList<>();
  private final Deque<Unit> units = new ArrayDeque<>();
  private long queuedBytes;
  private boolean hasHeldStreamStart;
  private long releasedCount;

  OutputGate(ShardContext context, OutputDifference difference, boolean isEnabled) {
    this.context = context;
    this.difference = difference;
    this.isEnabled = isEnabled;
  }

  /** Returns whether the unit of the next output to append has not ended. */
  boolean isHeadHeld() {
    return isEnabled && difference.getHead() != null && difference.getHeadIndex() >= releasedCount;
  }

  /** Returns the frontier of the next output to append, or null if it is in no unit. */
  @Nullable InputPoint findHeadFrontier() {
    for (Unit unit : units) {
      if (unit.endIndex > difference.getHeadIndex()) {
        return unit.frontier;
      }
    }
    return null;
  }

  boolean hasHeldStreamStart() {
    return hasHeldStreamStart;
  }

  boolean hasCapacity() {
    return queuedBytes < MAX_QUEUED_BYTES;
  }

  void sendConfirmation(int writerId, Confirmation confirmation) {
    if (!isEnabled) {
      context.sendMessage(writerId, confirmation);
      return;
    }
    hasHeldStreamStart |= confirmation.start() != null;
    queuedBytes += MESSAGE_OVERHEAD_BYTES + confirmation.hashes().length;
    queuedSends.add(() -> context.sendMessage(writerId, confirmation));
    context.listener().onReady();
  }

  /** Sends the held confirmations, and returns whether the unit has any output. */
  boolean endUnit(Supplier<Frontier> frontier) {
    queuedSends.forEach(Runnable::run);
    queuedSends.clear();
    queuedBytes = 0;
    hasHeldStreamStart = false;
    if (releasedCount == difference.getProducedCount()) {
      return false;
    }
    releasedCount = difference.getProducedCount();
    while (!units.isEmpty() && units.getFirst().endIndex <= difference.getSettledCount()) {
      units.removeFirst();
    }
    if (units.size() == MAX_UNIT_COUNT) {
      units.removeLast();
    }
    units.add(new Unit(releasedCount, frontier.get().toInputPoint()));
    return true;
  }
}
