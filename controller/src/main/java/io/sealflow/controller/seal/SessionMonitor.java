package io.sealflow.controller.seal;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.StallRequests;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Expires the members that no ingest node has heard from for their source's session timeout. While
 * most members are unreachable the fault is presumed to be in the cluster, and no timeout runs.
 */
public final class SessionMonitor {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final Duration MIN_UNREACHABLE_TIME = Duration.ofMillis(750);
  private static final Duration MAX_UNREACHABLE_TIME = Duration.ofSeconds(2);

  private static final int MAX_FINISHED_MEMBER_COUNT = 1024;
  private static final long MAX_FLOOR_BYTES_PER_BATCH = 64 << 10;

  /** An error of this size in a stored period raises no stall alarm. */
  private static final long MARK_PERIOD_TOLERANCE_MILLIS = StallRequests.STALL_TIME.toMillis() / 2;

  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final MetadataStore store;
  private final ClusterMetadata metadata;
  private final long termStartNanos;
  private final ProducerMembership membership;
  private final Map<Integer, Long> lastPauseNanos = new HashMap<>();

  public SessionMonitor(
      LeaderContext context, SealProgress progress, ProducerMembership membership) {
    this.membership = membership;
    loop = context.getLoop();
    store = context.getStore();
    metadata = context.getMetadata();
    termStartNanos = loop.getMonotonicNanos();
    loop.scheduleRepeating(CHECK_PERIOD, () -> progress.getSources().forEach(this::checkSource));
  }

  private void checkSource(SourceProgress progress) {
    Source source = progress.getSource();
    List<ProducerEntry> members = progress.getMembers();
    updateMemberRecords(progress, members);
    if (!progress.hasSessionTimeout()) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(source.sessionTimeoutMillis());
    long unreachableNanos =
        Math.clamp(
            timeoutNanos / 2, MIN_UNREACHABLE_TIME.toNanos(), MAX_UNREACHABLE_TIME.toNanos());
    removeFinishedMembers(members, nowNanos - timeoutNanos);
    Predicate<ProducerEntry> isSilent =
        member -> member.lastContactNanos < nowNanos - unreachableNanos;
    if (isMajority(progress, isSilent, members)) {
      lastPauseNanos.put(progress.getIndex(), nowNanos);
      members.forEach(member -> membership.cancelExpiry(member.record));
      return;
    }

    Predicate<ProducerEntry> isAwaited = findAwaitedMembers(progress, members);
    long resumeNanos = lastPauseNanos.getOrDefault(progress.getIndex(), ProducerEntry.NEVER);
    for (ProducerEntry member : members) {
      if (member.isFinished() || !isSilent.test(member) || isAwaited.test(member)) {
        membership.cancelExpiry(member.record);
        continue;
      }

      long silentSinceNanos =
          Math.max(
              resumeNanos,
              Math.max(member.lastContactNanos, getStartNanos(progress, member, timeoutNanos)));
      if (member.record.hasSessionTimeout() && nowNanos - silentSinceNanos >= timeoutNanos) {
        membership.expireProducer(member.record);
      }
    }
  }

  /**
   * A member states only in its first session that it has no timeout. Until then, a declared member
   * has none if an import feeds another declared one, because the imports of several topics start
   * in turn.
   */
  private Predicate<ProducerEntry> findAwaitedMembers(
      SourceProgress source, List<ProducerEntry> members) {
    boolean hasImportedMember =
        members.stream().anyMatch(member -> isImported(member.record) && source.isDeclared(member));
    return member ->
        hasImportedMember
            && source.isDeclared(member)
            && metadata.getWrittenLog(member.record.getLog()).epoch() == 0;
  }

  /** An import reserves its names. {@code withoutSessionTimeout} alone exempts no other member. */
  private boolean isImported(ProducerRecord member) {
    return !member.hasSessionTimeout()
        && ProducerInputs.getRecord(metadata, member.source(), member.name()).owner() != null;
  }

  /**
   * A new leader restarts the timeouts, except for short sessions whose silence an ingest node has
   * reported. Those only wait for the reports of the other nodes.
   */
  private long getStartNanos(SourceProgress source, ProducerEntry member, long timeoutNanos) {
    boolean isInherited =
        member.sessionStartNanos <= termStartNanos
            && member.lastContactNanos != ProducerEntry.NEVER
            && !ShortSessions.isEstablished(source, member);
    return isInherited
        ? termStartNanos + Math.min(0, REPORT_DELAY.toNanos() - timeoutNanos)
        : member.sessionStartNanos;
  }

  /**
   * Short sessions that have ended are no sign of a fault, however many there are. Nor is the
   * silence of a finished member a sign of either a fault or its absence. A gateway's idle session
   * counts only while it is reachable.
   */
  private static boolean isMajority(
      SourceProgress source, Predicate<ProducerEntry> isSilent, List<ProducerEntry> members) {
    List<ProducerEntry> witnesses =
        members.stream().filter(isSilent.and(ProducerEntry::isFinished).negate()).toList();
    List<ProducerEntry> established =
        witnesses.stream()
            .filter(
                member ->
                    isSilent.test(member)
                        ? ShortSessions.isEstablished(source, member)
                        : ShortSessions.isLongLived(source, member))
            .toList();
    List<ProducerEntry> counted = established.isEmpty() ? witnesses : established;
    return 2 * counted.stream().filter(isSilent).count() > counted.size();
  }

  /**
   * A later leader cannot tell for how long a silent member had been heard, or how rarely a member
   * seals. The next check repeats a failed commit.
   */
  private void updateMemberRecords(SourceProgress source, List<ProducerEntry> members) {
    Transaction transaction = store.beginTransaction();
    long floorBytes = 0;
    for (ProducerEntry member : members) {
      ProducerRecord record = member.record;
      if (source.hasSessionTimeout()
          && !member.record.isEstablished()
          && member.joinNanos != ProducerEntry.NEVER
          && member.record.hasSessionTimeout()
          && ShortSessions.isEstablished(source, member)) {
        record = record.toEstablished();
      }
      long periodMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, member.markPeriodNanos));
      if (Math.abs(periodMillis - record.markPeriodMillis()) > MARK_PERIOD_TOLERANCE_MILLIS
          && !member.isFinished()) {
        record = record.withMarkPeriodMillis(periodMillis);
      }
      if (floorBytes < MAX_FLOOR_BYTES_PER_BATCH && !record.equals(member.record)) {
        transaction.put(record);
        floorBytes += member.record.floor().getEncodedBytes();
      }
    }
    if (!transaction.isEmpty()) {
      store.commit(transaction, _ -> {});
    }
  }

  /** Keeps short sessions that seal everything from filling the producer set. */
  private void removeFinishedMembers(List<ProducerEntry> members, long maxContactNanos) {
    members.stream()
        .filter(member -> member.isFinished() && member.record.hasSessionTimeout())
        .sorted(
            Comparator.comparingLong((ProducerEntry member) -> member.sessionStartNanos).reversed())
        .skip(MAX_FINISHED_MEMBER_COUNT)
        .filter(
            member -> Math.max(member.lastContactNanos, member.sessionStartNanos) < maxContactNanos)
        .forEach(member -> membership.removeFinishedProducer(member.record));
  }
}
