package io.sealflow.controller.log;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Limits the repeated messages that carry a log's marks between the leader and its replicas. Large
 * ones would otherwise saturate the event loops, which also carry the heartbeats of the
 * controllers. Logs get permits in the order of their requests.
 */
final class RecordSendLimiter {
  /** Smaller marks need no permit. */
  private static final long MIN_LIMITED_BYTES = 64 << 10;

  /** The marks of all logs with a permit. A single log may exceed it. */
  private static final long MAX_PERMITTED_BYTES = 4 << 20;

  /** The lifetime of a permit, and of a request that is not repeated. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private record Request(long markBytes, long expiryNanos, boolean isGranted) {}

  private final EventLoop loop;
  private final Map<LogId, Request> requestsByLog = new LinkedHashMap<>();

  RecordSendLimiter(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns whether {@code log} may exchange marks of {@code markBytes} once with each replica now.
   * Otherwise the caller repeats the request at its next tick.
   */
  boolean tryAcquirePermit(LogId log, long markBytes) {
    if (markBytes < MIN_LIMITED_BYTES) {
      return true;
    }
    long nowNanos = loop.getMonotonicNanos();
    requestsByLog.values().removeIf(request -> nowNanos - request.expiryNanos() >= 0);
    Request previous = requestsByLog.get(log);
    if (previous != null && previous.isGranted()) {
      return false;
    }

    long precedingBytes =
        requestsByLog.entrySet().stream()
            .takeWhile(entry -> !entry.getKey().equals(log))
            .mapToLong(entry -> entry.getValue().markBytes())
            .sum();
    boolean isGranted = precedingBytes == 0 || precedingBytes + markBytes <= MAX_PERMITTED_BYTES;
    requestsByLog.put(log, new Request(markBytes, nowNanos + TIMEOUT_NANOS, isGranted));
    return isGranted;
  }

  void releasePermit(LogId log) {
    requestsByLog.remove(log);
  }
}
