package io.sealflow.controller.log;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits new members as fast as their logs open. A member holds every window open until it can
 * seal, so in a storm the producers wait before they join, and not between join and opening.
 */
final class JoinLimiter {
  private static final int MAX_OPENING_COUNT = 512;

  /** A producer that has not opened its log after this long no longer holds others back. */
  private static final long OPENING_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The caller then repeats its call, unless it has given up, and so never joins in vain. */
  private static final long QUEUE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** One producer's permission to join. */
  final class Permit {
    private final long startNanos = getNowNanos();
    private @Nullable LogId log;

    /** Makes the opening of {@code joinedLog} return this permit. */
    void awaitOpening(LogId joinedLog) {
      if (permits.contains(this)) {
        log = joinedLog;
        permitsByLog.put(joinedLog, this);
      }
    }
  }

  private record QueuedJoin(IncomingCall<?> call, Consumer<Permit> join, long startNanos) {}

  private final LeaderContext context;
  private final Queue<QueuedJoin> queue = new ArrayDeque<>();
  private final SequencedSet<Permit> permits = new LinkedHashSet<>();
  private final Map<LogId, Permit> permitsByLog = new HashMap<>();

  JoinLimiter(LeaderContext context) {
    this.context = context;
    context.addMetadataListener(
        change -> {
          if (!permitsByLog.isEmpty()) {
            change.getUpdated(WrittenLogRecord.class).forEach(this::handleRecord);
            if (!queue.isEmpty()) {
              context.getLoop().execute(this::startJoins);
            }
          }
        });
  }

  /** Runs {@code join} in its turn. If that throws, or its turn is late, {@code call} fails. */
  void submitJoin(IncomingCall<?> call, Consumer<Permit> join) {
    queue.add(new QueuedJoin(call, join, getNowNanos()));
    startJoins();
  }

  /** Applies the timeouts, and starts the joins that get a permit. */
  void startJoins() {
    long nowNanos = getNowNanos();
    while (!permits.isEmpty() && nowNanos - permits.getFirst().startNanos > OPENING_TIMEOUT_NANOS) {
      returnPermit(permits.getFirst());
    }
    while (!queue.isEmpty() && nowNanos - queue.element().startNanos > QUEUE_TIMEOUT_NANOS) {
      queue
          .remove()
          .call
          .fail(ControlException.Code.UNAVAILABLE, "too many producers are joining at once");
    }
    while (!queue.isEmpty() && permits.size() < MAX_OPENING_COUNT) {
      QueuedJoin next = queue.remove();
      Permit permit = new Permit();
      permits.add(permit);
      try {
        next.join.accept(permit);
      } catch (ControlException failure) {
        returnPermit(permit);
        next.call.fail(failure.getCode(), String.valueOf(failure.getMessage()));
      }
    }
  }

  private void handleRecord(WrittenLogRecord record) {
    Permit permit = permitsByLog.get(record.log().id());
    if (permit != null && record.log().status() == WrittenLog.Status.OPEN) {
      returnPermit(permit);
    }
  }

  private void returnPermit(Permit permit) {
    permits.remove(permit);
    permitsByLog.remove(permit.log, permit);
  }

  private long getNowNanos() {
    return context.getLoop().getMonotonicNanos();
  }
}
