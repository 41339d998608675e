package io.sealflow.gateway.http;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits one read at a time to a sink whose replicas do not answer, so that retries of such reads
 * leave memory and permits to other requests.
 */
final class SinkOutages {
  private record Outage(long startNanos, Semaphore permits) {}

  private final Map<String, Outage> outagesBySink = new ConcurrentHashMap<>();
  private final Duration timeout;

  SinkOutages(Duration timeout) {
    this.timeout = timeout;
  }

  /** Records that a read of {@code sink} has waited for a replica since {@code startNanos}. */
  void recordUnansweredRead(String sink, long startNanos) {
    outagesBySink.putIfAbsent(sink, new Outage(startNanos, new Semaphore(1, true)));
  }

  /** Records that every shard of {@code sink} has answered. */
  void recordAnswer(String sink) {
    outagesBySink.remove(sink);
  }

  boolean hasOutage(String sink) {
    return findOutage(sink) != null;
  }

  /**
   * Returns null unless {@code sink} has an outage. While {@code request} waits, others use its
   * read permit. Fails with status 503 even if the queue advances, because clients may add reads
   * faster than they end.
   */
  FailFastSemaphore.@Nullable Permit acquireProbePermit(Request request, String sink)
      throws InterruptedException {
    Outage outage = findOutage(sink);
    if (outage == null) {
      return null;
    }
    Semaphore readPermits = request.getHeldPermits();
    request.releasePermit();
    if (!outage.permits.tryAcquire(FailFastSemaphore.STALL_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)) {
      throw new HttpFailure(
          503,
          "UNAVAILABLE",
          "an earlier read is still waiting for the replicas of the sink '" + sink + "'");
    }
    request.acquirePermit(readPermits);
    if (!hasOutage(sink)) {
      outage.permits.release();
      return null;
    }
    return outage.permits::release;
  }

  /** Returns null unless all reads of {@code sink} have been unanswered for the timeout. */
  private @Nullable Outage findOutage(String sink) {
    Outage outage = outagesBySink.get(sink);
    return outage != null && System.nanoTime() - outage.startNanos > timeout.toNanos()
        ? outage
        : null;
  }
}
