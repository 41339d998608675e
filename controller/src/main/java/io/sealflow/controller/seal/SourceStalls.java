package io.sealflow.controller.seal;

import static io.sealflow.protocol.control.StallRequests.STALL_TIME;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.StallRequests.Stall;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ArchivedMarkPage;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the sources whose windows have waited too long, and the producers that they wait for. */
public final class SourceStalls {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration MAX_HEARTBEAT_GAP = Duration.ofSeconds(3);
  private static final int MAX_LISTED_NAME_COUNT = 5;

  /** A reason to wait, which has existed since {@code startNanos} without a step. */
  private record Suspicion(long lastStep, long startNanos, Stall stall) {}

  private final LeaderContext context;
  private final SealProgress progress;
  private final Map<Integer, Suspicion> suspicions = new HashMap<>();
  private final Map<Integer, UnsealedEvents> unsealedEvents = new HashMap<>();

  public SourceStalls(LeaderContext context, SealProgress progress) {
    this.context = context;
    this.progress = progress;
    context
        .getLoop()
        .scheduleRepeating(CHECK_PERIOD, () -> progress.getSources().forEach(this::checkSource));
  }

  public List<Stall> getStalls() {
    List<Stall> stalls = new ArrayList<>();
    long maxStartNanos = context.getLoop().getMonotonicNanos() - STALL_TIME.toNanos();
    for (SourceProgress source : progress.getSources()) {
      Suspicion suspicion = suspicions.get(source.getIndex());
      if (suspicion != null && suspicion.startNanos() <= maxStartNanos) {
        stalls.add(suspicion.stall());
      }
    }
    return stalls;
  }

  private void checkSource(SourceProgress source) {
    SourceClosure closure = context.getMetadata().getClosure(source.getIndex());
    List<ProducerEntry> lagging = new ArrayList<>();
    Stall stall = findReasonToWait(source, closure, lagging);
    source.getProducers().forEach(producer -> producer.isOverdue = false);
    Suspicion previous = suspicions.remove(source.getIndex());
    if (stall != null) {
      long startNanos =
          previous != null && previous.lastStep() == closure.lastStep()
              ? previous.startNanos()
              : context.getLoop().getMonotonicNanos();
      suspicions.put(source.getIndex(), new Suspicion(closure.lastStep(), startNanos, stall));
      if (context.getLoop().getMonotonicNanos() - startNanos >= STALL_TIME.toNanos()) {
        lagging.forEach(member -> member.isOverdue = true);
      }
    }
  }

  /** Adds the members that the result names for not sealing to {@code lagging}. */
  private @Nullable Stall findReasonToWait(
      SourceProgress source, SourceClosure closure, List<ProducerEntry> lagging) {
    if (source.getSource().seal() == null
        || !context.getMetadata().isActiveSource(source.getIndex())
        || closure.region().getMinTime() == SealMap.CLOSED
        || source.getProducers().stream().allMatch(producer -> producer.committedOffset == 0)) {
      return null;
    }
    String name = source.getSource().name();
    if (source.getMemberCount() == 0) {
      boolean hasLaterEntries =
          source.getProducers().stream()
              .anyMatch(
                  producer ->
                      producer.committedOffset > closure.getOffset(producer.record.index()));
      return hasLaterEntries || hasUnreleasedEvents(source, closure.region())
          ? new Stall(
              name,
              "No window of source '%s' closes, because it has no producer.".formatted(name),
              "Start a producer, or run 'sealflow seal %s --before TIME'.".formatted(name))
          : null;
    }
    List<ProducerEntry> active =
        source.getMembers().stream().filter(member -> !member.isFinished()).toList();
    long minContactNanos = context.getLoop().getMonotonicNanos() - MAX_HEARTBEAT_GAP.toNanos();
    List<ProducerEntry> silent =
        active.stream().filter(member -> member.lastContactNanos < minContactNanos).toList();
    if (!silent.isEmpty()) {
      return describeWait(source, silent, "are silent", "Restart them");
    }
    lagging.addAll(findLaggingMembers(source, active, closure.region()));
    if (!lagging.isEmpty()) {
      boolean isArchiveFull =
          active.stream().anyMatch(member -> member.isAtUnclosedLimit)
              && ArchivedMarkPage.getFreeBytes(context.getMetadata()) <= 0;
      String action =
          isArchiveFull
              ? "The cluster is at its limit of unclosed keys. Let them seal all keys after their last event"
              : "Let them seal";
      return describeWait(source, lagging, "have not sealed what the others have", action);
    }
    lagging.addAll(
        unsealedEvents
            .computeIfAbsent(source.getIndex(), _ -> new UnsealedEvents())
            .findOverdueMembers(
                source,
                active,
                findMaxAwaitedTime(source, active),
                closure,
                context.getLoop().getMonotonicNanos()));
    return lagging.isEmpty()
        ? null
        : describeWait(
            source,
            lagging,
            "do not seal, although its events have reached later windows",
            "Let them seal");
  }

  /** Returns whether {@code closed} ends before the window of the source's latest event does. */
  private boolean hasUnreleasedEvents(SourceProgress source, SealMap closed) {
    long maxTime = findMaxAwaitedTime(source, source.getProducers());
    return maxTime != Long.MIN_VALUE
        && !source.mayReleaseOutput(
            SealMap.ofAllKeys(closed.getMinTime()), SealMap.ofAllKeys(maxTime));
  }

  /**
   * Returns the latest event time of {@code producers}, or {@link Long#MIN_VALUE} if no stage needs
   * the source's seals. Ignores a producer whose latest event no finite seal may pass.
   */
  private long findMaxAwaitedTime(SourceProgress source, Collection<ProducerEntry> producers) {
    PipelineVersions versions = context.getMetadata().getVersions();
    IdRange ids = versions.getActive().stages();
    if (versions.topology().stages().subList(ids.start(), ids.end()).stream()
        .noneMatch(stage -> stage.stepSources().contains(source.getIndex()))) {
      return Long.MIN_VALUE;
    }
    long wallClockMillis = context.getLoop().getWallClockMillis();
    return producers.stream()
        .mapToLong(producer -> producer.eventTimes.maxTime())
        .filter(
            time ->
                time <= wallClockMillis
                    || time - wallClockMillis <= source.getSource().maxSealLeadMillis())
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /**
   * Returns the union of the marks of {@code members}. One page stands for the keys of a member
   * with an archive, because a union of whole archives would block the event loop at every check.
   */
  private SealMap sampleMarks(SourceProgress source, List<ProducerEntry> members) {
    Map<LogId, SealMap> samplesByLog = new HashMap<>();
    for (ArchivedMarkPage page :
        ArchivedMarkPage.getPages(context.getMetadata(), source.getIndex())) {
      if (!page.region().isUniform()) {
        samplesByLog.putIfAbsent(page.log(), page.region());
      }
    }
    SealMap sealed = SealMap.EMPTY;
    for (ProducerEntry member : members) {
      sealed =
          sealed
              .union(samplesByLog.getOrDefault(member.record.getLog(), member.marks))
              .union(SealMap.ofAllKeys(member.marks.getMinTime()));
    }
    return sealed;
  }

  /** Returns those of {@code active} that are behind in time or, if none is, in keys. */
  private List<ProducerEntry> findLaggingMembers(
      SourceProgress source, List<ProducerEntry> active, SealMap closed) {
    SealMap sealed = sampleMarks(source, active);
    if (active.size() < source.getMemberCount()) {
      // Nobody is expected to follow a finished member beyond the present.
      SealSpec seal = Objects.requireNonNull(source.getSource().seal());
      sealed =
          sealed.union(
              seal.isTimed()
                  ? seal.roundDown(SealMap.ofAllKeys(context.getLoop().getWallClockMillis()))
                  : SealMap.FULL);
    }

    long sealedTime = sealed.getMinTime();
    if (sealedTime > closed.getMinTime()) {
      Optional<ProducerEntry> first =
          active.stream().max(Comparator.comparingLong(member -> member.marks.getMinTime()));
      return active.stream()
          .filter(member -> member.getSealedRegion().getMinTime() < sealedTime)
          .filter(member -> isMarkDue(member, first.orElseThrow()))
          .toList();
    }

    SealMap unclosed = sealed.getAdvanceOver(closed);
    return active.stream().filter(member -> !member.getSealedRegion().covers(unclosed)).toList();
  }

  /**
   * Returns false if {@code member} seals as often as {@code first}, which is furthest ahead, and
   * is behind only because it does so earlier in each period.
   */
  private boolean isMarkDue(ProducerEntry member, ProducerEntry first) {
    if (member.lastTimeMarkNanos == ProducerEntry.NEVER) {
      return true;
    }
    if (first.markPeriodNanos == ProducerEntry.NEVER) {
      long firstTime = first.marks.getMinTime();
      long time = member.marks.getMinTime();
      return time == firstTime || time + STALL_TIME.toMillis() <= firstTime;
    }
    return context.getLoop().getMonotonicNanos() - member.lastTimeMarkNanos
        >= first.markPeriodNanos;
  }

  private static Stall describeWait(
      SourceProgress source, List<ProducerEntry> awaited, String reason, String action) {
    String name = source.getSource().name();
    String names =
        awaited.stream()
            .limit(MAX_LISTED_NAME_COUNT)
            .map(member -> "'" + member.record.name() + "'")
            .collect(
                Collectors.joining(
                    ", ", "", awaited.size() > MAX_LISTED_NAME_COUNT ? ", ..." : ""));
    return new Stall(
        name,
        "No window of source '%s' closes, because %d of its %d producers %s: %s."
            .formatted(name, awaited.size(), source.getMemberCount(), reason, names),
        "%s, or run 'sealflow producers remove %s NAME...' for those that are gone for good."
            .formatted(action, name));
  }
}
