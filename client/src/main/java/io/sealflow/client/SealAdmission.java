package io.sealflow.client;

import static io.sealflow.protocol.seal.SealLimits.MAX_INTERVAL_COUNT;
import static io.sealflow.protocol.seal.SealLimits.MAX_TOTAL_BYTES;
import static io.sealflow.protocol.seal.SealLimits.MAX_UNCLOSED_BYTES;

import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides whether a producer may append a seal now, later or never. */
final class SealAdmission {
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final QuorumWriter writer;
  private final long maxWaitNanos;
  private final SealLeadCheck leadCheck;
  private @Nullable Long waitStartNanos;

  SealAdmission(EventLoop loop, QuorumWriter writer, Duration timeout) {
    this.loop = loop;
    this.writer = writer;
    maxWaitNanos = Math.min(MAX_WAIT.toNanos(), timeout.toNanos() / 2);
    leadCheck = new SealLeadCheck(loop, writer, maxWaitNanos);
  }

  /**
   * Returns whether {@code region} can be neither admitted nor refused before the leader has
   * answered.
   */
  boolean awaitsLeadLimit(SealMap region) {
    return leadCheck.mustWait(region);
  }

  boolean mustWait(SealMap region) {
    return needsCapacity(region) || leadCheck.mustWait(region);
  }

  /** Returns whether a seal of {@code region} needs room that steps have yet to free. */
  private boolean needsCapacity(SealMap region) {
    if (writer.canSealKeys()) {
      waitStartNanos = null;
    } else if (!region.isUniform()) {
      waitStartNanos = waitStartNanos == null ? loop.getMonotonicNanos() : waitStartNanos;
      return true;
    }
    return false;
  }

  /** Returns why {@code region} must not be added to {@code marks}, or null if it may. */
  @Nullable String findViolation(SealMap marks, SealMap region) {
    String keyViolation = SealLimits.findKeyViolation(region);
    if (keyViolation != null) {
      return keyViolation;
    }

    String source = writer.getSource().name();
    if (needsCapacity(region)) {
      if (waitStartNanos == null || loop.getMonotonicNanos() - waitStartNanos <= maxWaitNanos) {
        return null;
      }
      return "this producer's seals of keys that source '%s' has not closed exceed the limit of %d MiB. Another producer has not sealed those keys, or the controllers are unreachable: see 'sealflow cluster status'"
          .formatted(source, MAX_UNCLOSED_BYTES >> 20);
    }
    if (!region.isUniform()
        && exceedsLimit(
            marks.getIntervalCount() + region.getIntervalCount(),
            marks.getEncodedBytes() + region.getEncodedBytes())) {
      SealMap union = marks.union(region);
      if (exceedsLimit(union.getIntervalCount(), union.getEncodedBytes())
          && union.getIntervalCount() > marks.getIntervalCount()) {
        return "source '%s' would exceed the limit of %d separately sealed keys and ranges, or of %d MiB for them. Seal a range of keys, which replaces the keys in it"
            .formatted(source, MAX_INTERVAL_COUNT / 2, MAX_TOTAL_BYTES >> 20);
      }
    }
    String violation = leadCheck.findViolation(region);
    return violation == null || marks.covers(region) ? null : violation;
  }

  private static boolean exceedsLimit(int intervalCount, long encodedBytes) {
    return intervalCount - 1 > MAX_INTERVAL_COUNT || encodedBytes > MAX_TOTAL_BYTES;
  }
}
