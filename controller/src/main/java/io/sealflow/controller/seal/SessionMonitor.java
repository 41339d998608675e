package io.sealflow.controller.seal;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeOutages;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Expires the members that no ingest node has heard from for the timeout of their group or lease.
 * While most members are silent the fault is presumed to be in the cluster, and no timeout runs. A
 * self-sealing source, which often has one writer, checks the replicas of each log instead. Nor
 * does a member expire while it waits for the leader.
 */
public final class SessionMonitor {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  /** A member is silent after half its timeout, within these bounds. */
  private static final Duration MIN_SILENCE = Duration.ofMillis(750);

  private static final Duration MAX_SILENCE = Duration.ofSeconds(2);
  private static final int MAX_FINISHED_MEMBER_COUNT = 1024;

  /** The time in which all ingest nodes report to a new leader. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

  /** A self-sealing source waits this long for a member to open its log for the first time. */
  private static final Duration OPENING_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final NodeOutages outages;
  private final ClusterMetadata metadata;
  private final SealProgress progress;
  private final ProducerMembership membership;
  private final MemberUpdates updates;
  private final long termStartNanos;

  public SessionMonitor(
      LeaderContext context, SealProgress progress, ProducerMembership membership) {
    this.progress = progress;
    this.membership = membership;
    loop = context.getLoop();
    outages = context.getOutages();
    metadata = context.getMetadata();
    updates = new MemberUpdates(context.getStore());
    termStartNanos = loop.getMonotonicNanos();
    loop.scheduleRepeating(
        CHECK_PERIOD,
        () -> {
          updates.commitChanges(progress.getMembers(), this::establishRenewedLease);
          progress.getSources().forEach(this::checkSource);
        });
  }

  private ProducerRecord establishRenewedLease(ProducerEntry member) {
    ProducerRecord record = member.record;
    ProducerGroups groups = progress.getSources().get(record.source()).getGroups();
    return !groups.isEstablished(record)
            && member.lease.isRenewedBeyond(member, groups.getDeclaredTimeoutMillis(record))
        ? record.toEstablished()
        : record;
  }

  private void checkSource(SourceProgress source) {
    List<ProducerEntry> members = source.getMembers();
    removeFinishedMembers(source, members);
    if (source.getSource().isSelfSealing()) {
      members.stream()
          .filter(this::isUnopened)
          .forEach(member -> membership.expireUnopenedProducer(member.record));
    }
    members.stream()
        .collect(
            Collectors.groupingBy(
                member -> getTimeoutNanos(source, member), TreeMap::new, Collectors.toList()))
        .forEach((timeoutNanos, peers) -> expireSilentMembers(source, peers, timeoutNanos));
  }

  private boolean awaitsResend(ProducerEntry member) {
    return PendingResend.find(metadata, member.record) != null
        && PendingResend.holdsWindows(metadata, member.record.source());
  }

  private boolean isUnopened(ProducerEntry member) {
    LogId log = member.record.getLog();
    return metadata.getWrittenLog(log).epoch() == 0
        && loop.getMonotonicNanos() - member.sessionStartNanos > OPENING_DELAY.toNanos()
        && !membership.getLogCloser().isWriterWaiting(log);
  }

  /** Returns whether the silence of {@code member} may be that of the replicas of its log. */
  private boolean lacksReportingQuorum(ProducerEntry member) {
    WrittenLog log = metadata.getWrittenLog(member.record.getLog());
    return log.status() != WrittenLog.Status.CLOSED
        && log.segments().getLast().replicas().stream()
                .map(WrittenLog.Replica::nodeId)
                .filter(node -> !outages.isSilent(node) && !outages.mayBeReconnecting(node))
                .count()
            < Replication.QUORUM;
  }

  private static long getTimeoutNanos(SourceProgress source, ProducerEntry member) {
    long timeoutMillis = source.getGroups().getDeclaredTimeoutMillis(member.record);
    return timeoutMillis == Source.NO_TIMEOUT
        ? Long.MAX_VALUE
        : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  /** {@code members} are all members whose declared timeout is {@code timeoutNanos}. */
  private void expireSilentMembers(
      SourceProgress source, List<ProducerEntry> members, long timeoutNanos) {
    long nowNanos = loop.getMonotonicNanos();
    long silenceNanos = Math.clamp(timeoutNanos / 2, MIN_SILENCE.toNanos(), MAX_SILENCE.toNanos());
    Predicate<ProducerEntry> isSilent = member -> member.lastContactNanos < nowNanos - silenceNanos;
    boolean isSelfSealing = source.getSource().isSelfSealing();
    boolean hasSilentMajority = !isSelfSealing && hasSilentMajority(source, isSilent, timeoutNanos);
    Set<String> unstartedImports =
        UnstartedImports.findNames(metadata, source.getGroups(), members);
    for (ProducerEntry member : members) {
      boolean isPaused = hasSilentMajority || (isSelfSealing && lacksReportingQuorum(member));
      if (isPaused) {
        member.lastPauseNanos = nowNanos;
      }
      if (isPaused
          || !isSilent.test(member)
          || member.isFinished()
          || awaitsResend(member)
          || membership.getLogCloser().isWriterWaiting(member.record.getLog())
          || !source.getGroups().canExpire(member.record)
          || unstartedImports.contains(member.record.name())) {
        membership.cancelExpiry(member.record);
      } else if (nowNanos - getTimeoutStartNanos(source, member, timeoutNanos) >= timeoutNanos) {
        membership.expireProducer(member.record);
      }
    }
  }

  /**
   * Returns whether the timeouts of {@code timeoutNanos} pause. A silence is no sign of a fault if
   * the member has finished, or if its group allows a longer one. Nor is that of a lease which is
   * not established, unless there is no other member.
   */
  private static boolean hasSilentMajority(
      SourceProgress source, Predicate<ProducerEntry> isSilent, long timeoutNanos) {
    Predicate<ProducerEntry> mayBeSilent =
        member -> member.isFinished() || getTimeoutNanos(source, member) > timeoutNanos;
    List<ProducerEntry> candidates =
        source.getMembers().stream().filter(isSilent.and(mayBeSilent).negate()).toList();
    List<ProducerEntry> established =
        candidates.stream()
            .filter(
                member ->
                    source.getGroups().isEstablished(member.record)
                        || (!isSilent.test(member) && source.hasOutlastedTimeout(member)))
            .toList();
    List<ProducerEntry> counted = established.isEmpty() ? candidates : established;
    return 2 * counted.stream().filter(isSilent).count() > counted.size();
  }

  /**
   * A new leader restarts the timeouts of established members. Any other lease runs on from the
   * last contact that the ingest nodes report, so that an election does not double its delay.
   */
  private long getTimeoutStartNanos(
      SourceProgress source, ProducerEntry member, long timeoutNanos) {
    boolean isInheritedLease =
        member.sessionStartNanos <= termStartNanos
            && member.lastContactNanos != ProducerEntry.NEVER
            && !source.getGroups().isEstablished(member.record);
    long startNanos =
        isInheritedLease
            ? termStartNanos + Math.min(0, REPORT_DELAY.toNanos() - timeoutNanos)
            : member.sessionStartNanos;
    if (member.record.hasProxiedWriter() && !source.getSource().isSelfSealing()) {
      // The session may have ended early with its gateway, which its client cannot notice.
      startNanos =
          Math.max(
              startNanos,
              estimateLastRequestNanos(member) + SessionStart.PROXIED_IDLE_TIMEOUT.toNanos());
    }
    return Math.max(startNanos, Math.max(member.lastContactNanos, member.lastPauseNanos));
  }

  /**
   * Returns a time that is not before the last request of a gateway's client, each of which joins
   * or appends an entry. A request of an earlier term precedes the last contact.
   */
  private long estimateLastRequestNanos(ProducerEntry member) {
    return member.sessionStartNanos <= termStartNanos
            && member.lastContactNanos != ProducerEntry.NEVER
        ? Math.min(member.lastCommitNanos, member.lastContactNanos)
        : Math.max(member.lastCommitNanos, member.sessionStartNanos);
  }

  /** Keeps short sessions that seal everything from filling the producer set. */
  private void removeFinishedMembers(SourceProgress source, List<ProducerEntry> members) {
    long nowNanos = loop.getMonotonicNanos();
    members.stream()
        .filter(member -> member.isFinished() && source.getGroups().canExpire(member.record))
        .sorted(
            Comparator.comparingLong((ProducerEntry member) -> member.sessionStartNanos).reversed())
        .skip(MAX_FINISHED_MEMBER_COUNT)
        .filter(
            member ->
                nowNanos - Math.max(member.lastContactNanos, member.sessionStartNanos)
                    > getTimeoutNanos(source, member))
        .forEach(member -> membership.removeFinishedProducer(member.record));
  }
}
