package io.sealflow.controller.seal;

import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Finds the members of one source that go on sending into later windows while none of them seals.
 * No source declares how often it seals, so the timeouts follow from each member's earlier marks.
 */
final class UnsealedEvents {
  private static final Duration FIRST_MARK_TIMEOUT = Duration.ofMinutes(1);

  /** For a member that has sealed, but whose period is not known. */
  private static final Duration UNKNOWN_PERIOD_TIMEOUT = Duration.ofHours(1);

  private long lastStep = -1;

  /** The first bound of the event times since that step, and when it was observed. */
  private long startTime = Long.MIN_VALUE;

  private long startNanos;

  /**
   * Called once in each check of the source. {@code active} are its unfinished members, and {@code
   * maxTime} is their latest event time.
   */
  List<ProducerEntry> findOverdueMembers(
      SourceProgress source,
      List<ProducerEntry> active,
      long maxTime,
      SourceClosure closure,
      long nowNanos) {
    if (closure.lastStep() != lastStep
        || startTime == Long.MIN_VALUE
        || startTime < closure.region().getMinTime()) {
      lastStep = closure.lastStep();
      startTime = maxTime;
      startNanos = nowNanos;
    }
    SealSpec seal = Objects.requireNonNull(source.getSource().seal());
    if (maxTime <= startTime
        || !seal.mayReleaseOutput(
            seal.roundDown(SealMap.ofAllKeys(startTime)),
            seal.roundDown(SealMap.ofAllKeys(maxTime)))) {
      return List.of();
    }
    List<ProducerEntry> awaited =
        active.stream()
            .filter(member -> member.getSealedRegion().getMinTime() <= startTime)
            .toList();
    // The bounds are rounded up, so the latest event may be earlier by the granularity.
    Duration eventTimeSpan =
        Duration.ofMillis(maxTime).minusMillis(startTime).minusMillis(seal.granularityMillis());
    return awaited.stream().allMatch(member -> isOverdue(member, eventTimeSpan, nowNanos))
        ? awaited
        : List.of();
  }

  private boolean isOverdue(ProducerEntry member, Duration eventTimeSpan, long nowNanos) {
    Duration timeout =
        member.record.floor().covers(member.marks) ? FIRST_MARK_TIMEOUT : UNKNOWN_PERIOD_TIMEOUT;
    if (member.markPeriodNanos != ProducerEntry.NEVER) {
      if (nowNanos - startNanos
          < Math.max(FIRST_MARK_TIMEOUT.toNanos(), 2 * member.markPeriodNanos)) {
        return false;
      }
      // After a start or a backfill, the period on the clock is shorter than the next one will be.
      timeout =
          member.lastMarkAdvance == null
              ? UNKNOWN_PERIOD_TIMEOUT
              : member.lastMarkAdvance.multipliedBy(2);
    }
    return Duration.ofNanos(nowNanos - startNanos).compareTo(timeout) >= 0
        || eventTimeSpan.compareTo(timeout) >= 0;
  }
}
