package io.sealflow.controller.seal;

import static io.sealflow.protocol.control.StallRequests.STALL_TIME;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.StallRequests.Stall;
import io.sealflow.protocol.metadata.ArchivedMarkPage;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.MembershipChange;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.ProducerRecord.StallCause;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the sources whose windows have waited too long, and the producers that they wait for. */
public final class SourceStalls {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final int MAX_LISTED_NAME_COUNT = 5;

  /** A name that an operator can paste into a shell without quotes. */
  private static final Pattern SHELL_WORD = Pattern.compile("\\w[\\w.:/@-]*");

  private final LeaderContext context;
  private final SealProgress progress;
  private final MemberUpdates updates;
  private final IdleSources idleSources;
  private final long termStartNanos;
  private final Map<Integer, OverdueMembers> overdueMembers = new HashMap<>();

  public SourceStalls(LeaderContext context, SealProgress progress) {
    this.context = context;
    this.progress = progress;
    updates = new MemberUpdates(context.getStore());
    idleSources = new IdleSources(context.getMetadata());
    termStartNanos = context.getLoop().getMonotonicNanos();
    context.getLoop().scheduleRepeating(CHECK_PERIOD, this::checkSources);
  }

  public List<Stall> getStalls() {
    return progress.getSources().stream()
        .filter(this::hasOpenWindows)
        .flatMap(
            source ->
                findStall(source)
                    .or(() -> idleSources.findStall(source, context.getLoop().getMonotonicNanos()))
                    .stream())
        .toList();
  }

  /** A new leader reports the stored causes until the ingest nodes have reported to it. */
  private void checkSources() {
    long termAgeNanos = context.getLoop().getMonotonicNanos() - termStartNanos;
    if (termAgeNanos >= OverdueMembers.MAX_HEARTBEAT_GAP.toNanos()) {
      progress.getSources().forEach(this::checkSource);
      idleSources.checkSources(context.getLoop().getMonotonicNanos());
      updates.commitChanges(
          progress.getMembers(), member -> member.record.withStallCause(member.stallCause));
    }
  }

  private void checkSource(SourceProgress source) {
    boolean isAwaited =
        hasOpenWindows(source)
            && source.getProducers().stream().anyMatch(producer -> producer.committedOffset > 0);
    List<ProducerEntry> active = new ArrayList<>();
    for (ProducerEntry member : source.getMembers()) {
      if (isAwaited && !member.isFinished()) {
        active.add(member);
      } else {
        member.stallCause = null;
      }
    }
    if (active.isEmpty()) {
      overdueMembers.remove(source.getIndex());
      return;
    }
    long nowNanos = context.getLoop().getMonotonicNanos();
    overdueMembers
        .computeIfAbsent(
            source.getIndex(), _ -> new OverdueMembers(source, context.getMetadata(), nowNanos))
        .updateCauses(
            active,
            findMaxAwaitedTime(source, active),
            nowNanos,
            context.getLoop().getWallClockMillis());
  }

  private boolean hasOpenWindows(SourceProgress source) {
    return source.getSource().seal() != null
        && context.getMetadata().isActiveSource(source.getIndex())
        && context.getMetadata().getClosure(source.getIndex()).region().getMinTime()
            != SealMap.CLOSED;
  }

  /** Names the members with the first cause that any member has. */
  private Optional<Stall> findStall(SourceProgress source) {
    if (source.getMemberCount() == 0) {
      return source.getSource().isSelfSealing()
          ? Optional.empty()
          : findStallWithoutMembers(source);
    }
    return source.getMembers().stream()
        .map(member -> member.stallCause)
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder())
        .map(cause -> describeWait(source, cause));
  }

  private Optional<Stall> findStallWithoutMembers(SourceProgress source) {
    ClusterMetadata metadata = context.getMetadata();
    long version = metadata.getProducerSet(source.getIndex()).membershipVersion();
    MembershipChange lastRemoval =
        metadata.getRecord(
            MembershipChange.getKey(source.getIndex(), version), MembershipChange.class);
    SourceClosure closure = metadata.getClosure(source.getIndex());
    boolean hasLaterEntries =
        source.getProducers().stream()
            .anyMatch(
                producer -> producer.committedOffset > closure.getOffset(producer.record.index()));
    if (lastRemoval == null
        || context.getLoop().getWallClockMillis() - lastRemoval.wallClockMillis()
            < STALL_TIME.toMillis()
        || !(hasLaterEntries || hasUnreleasedEvents(source, closure.region()))) {
      return Optional.empty();
    }
    String name = source.getSource().name();
    return Optional.of(
        new Stall(
            name,
            "No window of source '%s' closes, because it has no producer.".formatted(name),
            "Start a producer, or run 'sealflow seal %s --before TIME'.".formatted(name)));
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

  private Stall describeWait(SourceProgress source, StallCause cause) {
    List<ProducerEntry> awaited =
        source.getMembers().stream().filter(member -> member.stallCause == cause).toList();
    String reason =
        switch (cause) {
          case SILENT -> "are silent";
          case BEHIND -> "have not sealed what the others have";
          case NOT_SEALING -> "do not seal, although its events have reached later windows";
        };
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
        describeRemedy(source, cause, awaited));
  }

  private String describeRemedy(
      SourceProgress source, StallCause cause, List<ProducerEntry> awaited) {
    List<String> names = awaited.stream().map(member -> member.record.name()).toList();
    boolean areListed =
        names.size() <= MAX_LISTED_NAME_COUNT
            && names.stream().allMatch(SHELL_WORD.asMatchPredicate());
    String removal =
        "run 'sealflow producers remove %s %s'"
            .formatted(source.getSource().name(), areListed ? String.join(" ", names) : "NAME...");
    if (cause == StallCause.SILENT) {
      return "Restart them, or " + removal + " for those that are gone for good.";
    }
    boolean isArchiveFull =
        source.getMembers().stream().anyMatch(member -> member.isAtUnclosedLimit)
            && ArchivedMarkPage.getFreeBytes(context.getMetadata()) <= 0;
    String action =
        isArchiveFull
            ? "The cluster is at its limit of unclosed keys. Let them seal all keys after their last event"
            : "Let them seal, or declare their 'seal_period' if they seal rarely";
    return "%s. To close windows without them, stop them and then %s; one that still sends joins again."
        .formatted(action, removal);
  }
}
