package io.sealflow.controller.seal;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Expires the members that no ingest node has heard from for their source's session timeout. While
 * most members are unreachable the fault is presumed to be in the cluster, and no timeout runs.
 */
public final class SessionMonitor {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
  private static final Duration MIN_UNREACHABLE_TIME = Duration.ofMillis(750);
  private static final Duration MAX_UNREACHABLE_TIME = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final ProducerMembership membership;
  private final Map<Integer, Long> lastPauseNanos = new HashMap<>();
  private final Map<Integer, Long> nextBacklogSampleNanos = new HashMap<>();

  public SessionMonitor(
      LeaderContext context, SealProgress progress, ProducerMembership membership) {
    this.membership = membership;
    loop = context.getLoop();
    loop.scheduleRepeating(CHECK_PERIOD, () -> progress.getSources().forEach(this::checkSource));
  }

  private void checkSource(SourceProgress progress) {
    Source source = progress.getSource();
    SealSpec seal = source.seal();
    if (source.sessionTimeoutMillis() == Source.NO_TIMEOUT || (seal != null && !seal.isTimed())) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(source.sessionTimeoutMillis());
    long unreachableNanos =
        Math.clamp(
            timeoutNanos / 2, MIN_UNREACHABLE_TIME.toNanos(), MAX_UNREACHABLE_TIME.toNanos());
    List<ProducerEntry> members =
        progress.getProducers().stream().filter(producer -> producer.record.isMember()).toList();
    List<ProducerEntry> unreachable =
        members.stream()
            .filter(
                member ->
                    !member.isFinished() && member.lastContactNanos < nowNanos - unreachableNanos)
            .toList();
    if (2 * unreachable.size() > members.size()) {
      lastPauseNanos.put(progress.getIndex(), nowNanos);
      return;
    }
    if (!unreachable.isEmpty()
        && nowNanos >= nextBacklogSampleNanos.getOrDefault(progress.getIndex(), nowNanos)) {
      nextBacklogSampleNanos.put(
          progress.getIndex(), nowNanos + timeoutNanos / SourceProgress.BACKLOG_STEP_COUNT);
      members.stream()
          .filter(member -> member.lastContactNanos >= nowNanos - unreachableNanos)
          .mapToLong(member -> member.marks.getMinTime())
          .min()
          .ifPresent(progress::addBacklogTime);
    }
    long resumeNanos = lastPauseNanos.getOrDefault(progress.getIndex(), ProducerEntry.NEVER);
    for (ProducerEntry member : unreachable) {
      long silentSinceNanos =
          Math.max(resumeNanos, Math.max(member.lastContactNanos, member.sessionStartNanos));
      if (member.record.hasSessionTimeout() && nowNanos - silentSinceNanos >= timeoutNanos) {
        membership.expireProducer(member.record);
      }
    }
  }
}
