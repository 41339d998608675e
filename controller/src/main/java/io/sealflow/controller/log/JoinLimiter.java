package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits new members as fast as their writers reach their replicas. A member holds every window
 * open until it can seal, so in a storm the producers wait before they join. The number of permits
 * follows the duration of the openings, which includes the queues of the clients, the controllers
 * and the ingest nodes (journal/open-storm.md).
 */
final class JoinLimiter {
  private static final int MIN_PERMIT_COUNT = 64;
  private static final int INITIAL_PERMIT_COUNT = 128;
  private static final int MAX_PERMIT_COUNT = 512;

  /** The permits that a late opening removes. Any other opening adds one while joins wait. */
  private static final int TIMEOUT_PENALTY = 2;

  /** A writer that has not reached a replica after this long is late, and returns its permit. */
  private static final long OPENING_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration POLL_DELAY = Duration.ofMillis(40);

  /** The caller then repeats its call, unless it has given up, and so never joins in vain. */
  private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** One producer's permission to join. */
  final class Permit {
    private final long startNanos = getNowNanos();
    private @Nullable LogId log;

    /** Makes the first contact with the writer of {@code joinedLog} return this permit. */
    void awaitOpening(LogId joinedLog) {
      log = joinedLog;
    }
  }

  private record QueuedJoin(IncomingCall<?> call, Consumer<Permit> join, long startNanos) {}

  private final EventLoop loop;
  private final ProducerAdmission admission;
  private final Queue<QueuedJoin> queue = new ArrayDeque<>();
  private final Deque<Permit> permits = new ArrayDeque<>();
  private int maxPermitCount = INITIAL_PERMIT_COUNT;
  private boolean isPollScheduled;

  JoinLimiter(EventLoop loop, ProducerAdmission admission) {
    this.loop = loop;
    this.admission = admission;
  }

  /** Runs {@code join} in its turn. If that throws, or its turn is late, {@code call} fails. */
  void submitJoin(IncomingCall<?> call, Consumer<Permit> join) {
    queue.add(new QueuedJoin(call, join, getNowNanos()));
    startJoins();
  }

  private void startJoins() {
    while (!queue.isEmpty() && permits.size() < maxPermitCount) {
      QueuedJoin next = queue.remove();
      Permit permit = new Permit();
      try {
        next.join.accept(permit);
        permits.add(permit);
      } catch (ControlException failure) {
        next.call.fail(failure.getCode(), String.valueOf(failure.getMessage()));
      }
    }
    if (!isPollScheduled && !permits.isEmpty()) {
      isPollScheduled = true;
      loop.schedule(POLL_DELAY, this::pollOpenings);
    }
  }

  private void pollOpenings() {
    isPollScheduled = false;
    long nowNanos = getNowNanos();
    int lateCount = 0;
    while (!permits.isEmpty() && nowNanos - permits.getFirst().startNanos > OPENING_TIMEOUT_NANOS) {
      permits.removeFirst();
      lateCount++;
    }
    int pendingCount = permits.size();
    permits.removeIf(
        permit -> permit.log != null && admission.hasContactSince(permit.log, permit.startNanos));
    int addedCount = queue.isEmpty() ? 0 : pendingCount - permits.size();
    maxPermitCount =
        permits.isEmpty() && queue.isEmpty()
            ? INITIAL_PERMIT_COUNT
            : Math.clamp(
                maxPermitCount + addedCount - TIMEOUT_PENALTY * lateCount,
                MIN_PERMIT_COUNT,
                MAX_PERMIT_COUNT);
    while (!queue.isEmpty() && nowNanos - queue.element().startNanos > QUEUE_TIMEOUT_NANOS) {
      queue
          .remove()
          .call
          .fail(ControlException.Code.UNAVAILABLE, "too many producers are joining at once");
    }
    startJoins();
  }

  private long getNowNanos() {
    return loop.getMonotonicNanos();
  }
}
