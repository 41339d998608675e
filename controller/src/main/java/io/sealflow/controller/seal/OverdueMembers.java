package io.sealflow.controller.seal;

import static io.sealflow.protocol.control.StallRequests.STALL_TIME;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ArchivedMarkPage;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerRecord.StallCause;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Finds the members of one sealed source that have exceeded their seal period by the stall time.
 */
final class OverdueMembers {
  static final Duration MAX_HEARTBEAT_GAP = Duration.ofSeconds(3);

  private final SourceProgress source;
  private final ClusterMetadata metadata;
  private long lastCheckNanos;
  private long lastStep;

  /** The time since the last step or, if {@link #hasStepped} is false, since the first check. */
  private long stepAgeMillis;

  private boolean hasStepped;

  /** The time for which some member has sealed keys that no step has closed. */
  private long keyWaitMillis;

  /** The first bound of the event times that was observed beyond the closed time. */
  private long firstOpenEventTime = Long.MIN_VALUE;

  OverdueMembers(SourceProgress source, ClusterMetadata metadata, long nowNanos) {
    this.source = source;
    this.metadata = metadata;
    lastCheckNanos = nowNanos;
    lastStep = metadata.getClosure(source.getIndex()).lastStep();
  }

  /**
   * Sets {@link ProducerEntry#stallCause} of all members. {@code maxEventTime} bounds the events of
   * {@code active}, which are the unfinished members.
   */
  void updateCauses(
      List<ProducerEntry> active, long maxEventTime, long nowNanos, long wallClockMillis) {
    SourceClosure closure = metadata.getClosure(source.getIndex());
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastCheckNanos);
    lastCheckNanos = nowNanos;
    hasStepped |= closure.lastStep() != lastStep;
    stepAgeMillis = closure.lastStep() == lastStep ? stepAgeMillis + elapsedMillis : 0;
    lastStep = closure.lastStep();

    SealMap sealed = sampleMarks(active, wallClockMillis);
    long closedTime = closure.region().getMinTime();
    boolean isTimeAwaited = sealed.getMinTime() > closedTime;
    SealMap awaitedKeys = isTimeAwaited ? SealMap.EMPTY : sealed.getAdvanceOver(closure.region());
    keyWaitMillis =
        awaitedKeys.isEmpty() ? 0 : Math.min(stepAgeMillis, keyWaitMillis + elapsedMillis);
    long expectedTime = Math.max(sealed.getMinTime(), findPassedTime(maxEventTime, closedTime));

    for (ProducerEntry member : active) {
      SealMap region = member.getSealedRegion();
      long allowedMillis = source.getGroups().getSealPeriodMillis(member.record);
      boolean isLate = updateDelay(member, elapsedMillis, expectedTime, isTimeAwaited);
      if (isSilenceOverdue(member, nowNanos, allowedMillis)) {
        member.stallCause = StallCause.SILENT;
      } else if (isLate) {
        member.stallCause =
            region.getMinTime() < sealed.getMinTime() ? StallCause.BEHIND : StallCause.NOT_SEALING;
      } else {
        boolean areKeysDue =
            keyWaitMillis - STALL_TIME.toMillis() >= allowedMillis
                || isInherited(member, StallCause.BEHIND);
        member.stallCause = areKeysDue && !region.covers(awaitedKeys) ? StallCause.BEHIND : null;
      }
    }
  }

  /** Returns whether {@code member} is overdue for {@code cause}, and this term has had no step. */
  private boolean isInherited(ProducerEntry member, StallCause cause) {
    return !hasStepped && member.stallCause == cause;
  }

  private boolean isSilenceOverdue(ProducerEntry member, long nowNanos, long periodMillis) {
    if (member.lastContactNanos >= nowNanos - MAX_HEARTBEAT_GAP.toNanos()) {
      return false;
    }
    long silenceMillis =
        TimeUnit.NANOSECONDS.toMillis(
            nowNanos - Math.max(member.lastContactNanos, member.sessionStartNanos));
    return Math.min(silenceMillis, stepAgeMillis) - STALL_TIME.toMillis() >= periodMillis
        || isInherited(member, StallCause.SILENT);
  }

  /**
   * Returns whether {@code member} is overdue in sealing {@code expectedTime}. {@code
   * isTimeAwaited} is whether any member has sealed more than the closed time.
   */
  private boolean updateDelay(
      ProducerEntry member, long elapsedMillis, long expectedTime, boolean isTimeAwaited) {
    long sealedTime = member.getSealedRegion().getMinTime();
    long declaredMillis = source.getGroups().getSealPeriodMillis(member.record);
    if (member.sealDelay == null) {
      long delayMillis = member.stallCause == null ? -declaredMillis : STALL_TIME.toMillis();
      member.sealDelay = new SealDelay(delayMillis, sealedTime, expectedTime);
    }
    // A new leader has not seen the events that made an earlier one expect a seal.
    boolean isStillExpected = !isTimeAwaited && isInherited(member, StallCause.NOT_SEALING);
    member.sealDelay.recordProgress(
        elapsedMillis,
        sealedTime,
        isStillExpected ? Math.max(expectedTime, sealedTime + 1) : expectedTime,
        // Marks are rounded down, so none is seen more often than once in a window of the seal.
        Math.max(declaredMillis, getSeal().granularityMillis()));
    return member.sealDelay.isOverdue();
  }

  /**
   * Returns a time that the members should have sealed, because it is in an open window and later
   * events have left that window. Returns {@link SealMap#OPEN} if there is none.
   */
  private long findPassedTime(long maxEventTime, long closedTime) {
    if (firstOpenEventTime == Long.MIN_VALUE || firstOpenEventTime < closedTime) {
      firstOpenEventTime = maxEventTime;
    }
    SealSpec seal = getSeal();
    return maxEventTime > firstOpenEventTime
            && seal.mayReleaseOutput(
                seal.roundDown(SealMap.ofAllKeys(firstOpenEventTime)),
                seal.roundDown(SealMap.ofAllKeys(maxEventTime)))
        ? firstOpenEventTime + 1
        : SealMap.OPEN;
  }

  /**
   * Returns the union of the members' marks. One page stands for the keys of a member with an
   * archive, because a union of whole archives would block the event loop at every check.
   */
  private SealMap sampleMarks(List<ProducerEntry> active, long wallClockMillis) {
    Map<LogId, SealMap> samplesByLog = new HashMap<>();
    for (ArchivedMarkPage page : ArchivedMarkPage.getPages(metadata, source.getIndex())) {
      if (!page.region().isUniform()) {
        samplesByLog.putIfAbsent(page.log(), page.region());
      }
    }
    SealMap sealed = SealMap.EMPTY;
    for (ProducerEntry member : active) {
      sealed =
          sealed
              .union(samplesByLog.getOrDefault(member.record.getLog(), member.marks))
              .union(SealMap.ofAllKeys(member.marks.getMinTime()));
    }
    if (active.size() == source.getMemberCount()) {
      return sealed;
    }
    // Nobody is expected to follow a finished member beyond the present.
    SealSpec seal = getSeal();
    return sealed.union(
        seal.isTimed() ? seal.roundDown(SealMap.ofAllKeys(wallClockMillis)) : SealMap.FULL);
  }

  private SealSpec getSeal() {
    return Objects.requireNonNull(source.getSource().seal());
  }
}
