package io.sealflow.gateway.http;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits one read at a time to a sink whose replicas do not answer, so that retries of such reads
 * leave memory and permits to other requests.
 */
final class SinkOutages {
  private record Outage(long startNanos, FailFastSemaphore permits) {}

  private final Map<String, Outage> outagesBySink = new ConcurrentHashMap<>();
  private final Duration timeout;

  SinkOutages(Duration timeout) {
    this.timeout = timeout;
  }

  /** Records that a read of {@code sink} has waited for a replica since {@code startNanos}. */
  void recordUnansweredRead(String sink, long startNanos) {
    String message = "an earlier read is still waiting for the replicas of the sink '" + sink + "'";
    outagesBySink.putIfAbsent(sink, new Outage(startNanos, new FailFastSemaphore(1, message)));
  }

  void recordAnswer(String sink) {
    outagesBySink.remove(sink);
  }

  /** Returns null at once unless all reads of {@code sink} have been unanswered for the timeout. */
  FailFastSemaphore.@Nullable Permit acquireProbePermit(String sink) {
    Outage outage = outagesBySink.get(sink);
    return outage != null && System.nanoTime() - outage.startNanos() > timeout.toNanos()
        ? outage.permits().acquirePermit()
        : null;
  }
}
