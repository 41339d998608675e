package io.sealflow.client;

import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Checks seals against the source's {@code max_seal_lead}, which a replacement can change during a
 * session.
 */
final class SealLeadCheck {
  /** Seals of the present, by a clock that is slightly ahead, need no call. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(5);

  private static final long LEASE_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final QuorumWriter writer;
  private final Duration callTimeout;
  private @Nullable Source fetchedSource;
  private long leaseEndNanos;
  private boolean isFetching;
  private boolean hasFetchFailed;

  SealLeadCheck(EventLoop loop, QuorumWriter writer, long maxWaitNanos) {
    this.loop = loop;
    this.writer = writer;
    callTimeout = Duration.ofNanos(Math.min(maxWaitNanos, CALL_TIMEOUT.toNanos()));
    leaseEndNanos = loop.getMonotonicNanos();
  }

  /**
   * Returns whether {@code region} awaits the present limit. Without a leader, the last known one
   * applies.
   */
  boolean mustWait(SealMap region) {
    if (region.getMaxFiniteTime() <= writer.getClusterTimeMillis() + CLOCK_TOLERANCE.toMillis()) {
      return false;
    }

    renewLease();
    return loop.getMonotonicNanos() >= leaseEndNanos && !hasFetchFailed;
  }

  /** Applies the last known limit. A violation renews it, so that a retry gets a raised one. */
  @Nullable String findViolation(SealMap region) {
    String violation =
        (fetchedSource == null ? writer.getSource() : fetchedSource)
            .findLeadViolation(region, writer.getClusterTimeMillis());
    if (violation != null) {
      renewLease();
    }

    return violation;
  }

  private void renewLease() {
    if (!isFetching && leaseEndNanos - loop.getMonotonicNanos() < LEASE_NANOS / 2) {
      isFetching = true;
      writer.fetchSource(
          callTimeout,
          source -> {
            fetchedSource = source;
            finishFetch(false);
          },
          () -> finishFetch(true));
    }
  }

  private void finishFetch(boolean hasFailed) {
    isFetching = false;
    hasFetchFailed = hasFailed;
    leaseEndNanos = loop.getMonotonicNanos() + LEASE_NANOS;
  }
}
