package io.sealflow.controller.shard;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.RewriteBudget;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Advances the truncation offsets and trims steps and segments. Every shard keeps two whole
 * checkpoints, on different replicas, at or above the offsets of all that it reads.
 */
public final class Truncator {
  public static final Duration PERIOD = Duration.ofSeconds(1);

  /** A full journal passes at most its size in the time that one truncation takes. */
  private static final Duration URGENT_PERIOD = Duration.ofMillis(200);

  // Lets all replicas report to a new leader, so that none is taken for absent.
  private static final Duration REPORT_DELAY = Duration.ofSeconds(2);

  /** A round pauses the seal steps, so one that compares more offsets makes later ones wait. */
  private static final long OFFSETS_PER_PERIOD = 128 << 10;

  /** For all nodes together. A truncation can pass the rolls of all logs at once. */
  private static final long TRIM_BYTES_PER_PERIOD = 64 << 20;

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final LogLocator locator;
  private final ShardReports reports;
  private final SealProgress progress;
  private final SinkRetention retention;
  private final LegacyRecordEnds legacyEnds;
  private final TruncationDemand demand;
  private final Supplier<TruncationHold> hold;
  private final Map<RecordKey, ShardTruncation> shards = new HashMap<>();
  private final RewriteBudget trimBudget = new RewriteBudget(TRIM_BYTES_PER_PERIOD);
  private long excessOffsetCount;
  private boolean hasDeferredTrims;
  private boolean isCommitting;
  private boolean isPeriodNew;

  public Truncator(
      LeaderContext context,
      ShardReports reports,
      SealProgress progress,
      LegacyRecordEnds legacyEnds,
      TruncationDemand demand,
      Supplier<TruncationHold> hold) {
    this.demand = demand;
    this.hold = hold;
    this.legacyEnds = legacyEnds;
    this.context = context;
    this.reports = reports;
    this.progress = progress;
    metadata = context.getMetadata();
    retention = new SinkRetention(metadata, context.getLoop());
    locator = metadata.createLogLocator(null);
    context.getLoop().schedule(REPORT_DELAY, this::startTimers);
    context.addMetadataListener(
        change -> {
          if (change.affects(RecordKey.Kind.TRUNCATION)) {
            context.getLoop().execute(this::trimSegments);
          }
        });
  }

  private void startTimers() {
    context.getLoop().scheduleRepeating(PERIOD, this::onTick);
    context
        .getLoop()
        .scheduleRepeating(
            URGENT_PERIOD,
            () -> {
              if (demand.isUrgent()) {
                runRound();
              }
            });
  }

  private void onTick() {
    isPeriodNew = true;
    excessOffsetCount = Math.max(0, excessOffsetCount - OFFSETS_PER_PERIOD);
    trimBudget.beginPeriod(metadata.getNodes().size());
    if (hasDeferredTrims) {
      trimSegments();
    }
    runRound();
  }

  private void runRound() {
    if (hold.get().isPaused()) {
      // At a full journal, pauses follow each other so closely that no tick may fall between two.
      hold.get().runAfterPause(this::runRound);
    } else if (excessOffsetCount < OFFSETS_PER_PERIOD) {
      advanceOffsets();
    }
  }

  private void advanceOffsets() {
    Topology topology = metadata.getTopology();
    List<ShardPlacement> placements = metadata.getActivePlacements();
    Replacement replacement = metadata.getReplacement();
    // Truncation must not pass the barrier that is being chosen.
    if (topology == null
        || isCommitting
        || (replacement != null && replacement.phase() == Replacement.Phase.PAUSING)
        || (placements.isEmpty() && !metadata.getVersions().getActive().stages().isEmpty())) {
      return;
    }
    Transaction transaction = context.getStore().beginTransaction().require(Replacement.KEY);
    shards
        .keySet()
        .retainAll(placements.stream().map(ShardPlacement::getKey).collect(Collectors.toSet()));
    TruncationLimits limits = new TruncationLimits(metadata.getLastStep());
    Map<LogId, Long> committedEnds = getFinalEnds();
    Map<LogGroup, Long> appliedOffsets = new HashMap<>();
    RecordEnds recordEnds = new RecordEnds();
    legacyEnds.beginRound(isPeriodNew);
    isPeriodNew = false;
    metadata
        .getVersions()
        .getOutputEnds()
        .forEach(end -> recordEnds.addPrefix(end.log(), end.offset(), end.getRecordEndOrDefault()));
    for (ShardPlacement placement : placements) {
      transaction.require(placement.getKey());
      addShardLimits(topology, placement, limits);
      for (ShardReports.Report report : reports.getReports(placement)) {
        report
            .status()
            .outputs()
            .forEach(end -> committedEnds.merge(end.log(), end.offset(), Math::max));
        recordEnds.addStatus(report.status());
        LogDependency cuts = report.status().cuts();
        if (cuts != null) {
          appliedOffsets.merge(cuts.log().group(), cuts.endOffset(), Math::max);
        }
      }
    }
    addSinkLimits(topology, committedEnds, recordEnds, limits, transaction);
    // Cut logs come last, and record their applied offset whenever an output is truncated.
    boolean hasTruncatedOutput = false;
    for (LogGroup group : getGroups(topology)) {
      long appliedOffset = hasTruncatedOutput ? appliedOffsets.getOrDefault(group, 0L) : 0;
      boolean hasAdvanced =
          addTruncation(group, limits, committedEnds, recordEnds, appliedOffset, transaction);
      hasTruncatedOutput |= hasAdvanced && group.kind() == LogGroup.Kind.OUTPUT;
    }
    if (limits.getStep() > metadata.getTrimmedStep()) {
      transaction.trimSteps(limits.getStep());
    }
    if (!transaction.isEmpty()) {
      isCommitting = true;
      context.getStore().commit(transaction, _ -> isCommitting = false);
    }
  }

  private Map<LogId, Long> getFinalEnds() {
    Map<LogId, Long> ends = new HashMap<>();
    PipelineVersions versions = metadata.getVersions();
    for (PipelineVersion version : versions.versions()) {
      if (!version.isActive()) {
        versions
            .getWrittenLogs(version)
            .forEach(log -> ends.put(log, metadata.getWrittenLog(log).baseOffset()));
      }
    }
    versions.getOutputEnds().forEach(end -> ends.put(end.log(), end.offset()));
    return ends;
  }

  /** Lowers {@code limits} to what the shard allows. */
  private void addShardLimits(
      Topology topology, ShardPlacement placement, TruncationLimits limits) {
    ShardInputs inputs = new ShardInputs(topology, locator, placement.stage(), placement.shard());
    // The activation of a resharding relies on the offsets that it has checked.
    long[] allowed =
        Resharding.isCheckpointing(metadata, placement.stage())
            ? inputs.getTruncationVector(metadata)
            : shards
                .computeIfAbsent(placement.getKey(), _ -> new ShardTruncation(context, reports))
                .updateAllowedVector(placement, inputs);
    inputs.lowerLimits(allowed, limits);
    for (ShardStatus.Checkpoint held :
        hold.get().getCheckpoints(placement.stage(), placement.shard())) {
      inputs.lowerLimits(inputs.getCheckpointVector(held), limits);
    }
    excessOffsetCount += allowed.length;
  }

  private void addSinkLimits(
      Topology topology,
      Map<LogId, Long> committedEnds,
      RecordEnds recordEnds,
      TruncationLimits limits,
      Transaction transaction) {

    for (int sink = 0; sink < topology.sinks().size(); sink++) {
      List<LogPosition> ends =
          SubscriptionService.getSinkLogs(metadata, sink).stream()
              .map(log -> new LogPosition(log, committedEnds.getOrDefault(log, 0L)))
              .toList();
      long[] sinkLimits = retention.computeLimits(sink, ends, recordEnds, transaction);
      for (int index = 0; index < sinkLimits.length; index++) {
        LogId log = ends.get(index).log();
        limits.lowerOffsets(log.group(), log.index(), sinkLimits[index]);
      }
    }
    retention.storeClock(transaction);
  }

  private static List<LogGroup> getGroups(Topology topology) {
    List<LogGroup> groups = new ArrayList<>();
    for (int source = 0; source < topology.sources().size(); source++) {
      groups.add(new LogGroup(LogGroup.Kind.SOURCE, source));
    }
    for (int output = 0; output < topology.outputs().size(); output++) {
      groups.add(new LogGroup(LogGroup.Kind.OUTPUT, output));
    }
    for (int stage = 0; stage < topology.stages().size(); stage++) {
      if (topology.stages().get(stage).mode().readsCuts()) {
        groups.add(new LogGroup(LogGroup.Kind.CUTS, stage));
      }
    }
    return groups;
  }

  /** Returns whether an offset of {@code group} has advanced. */
  private boolean addTruncation(
      LogGroup group,
      TruncationLimits limits,
      Map<LogId, Long> committedEnds,
      RecordEnds recordEnds,
      long appliedOffset,
      Transaction transaction) {
    Truncation previous = metadata.getTruncation(group);
    long[] offsets = new long[locator.getLogCount(group)];
    List<RecordEnd> deletedRecordEnds = new ArrayList<>();
    boolean hasAdvanced = false;
    for (int index = 0; index < offsets.length; index++) {
      LogId log = group.getLog(index);
      // A log without a reader is truncated as far as it is committed.
      long committedEnd =
          group.kind() == LogGroup.Kind.SOURCE
              ? progress.getCommittedOffset(log)
              : committedEnds.getOrDefault(log, 0L);
      offsets[index] =
          Math.max(
              previous.getOffset(index),
              Math.min(
                  limits.getOffset(log, committedEnd),
                  Math.min(getBarrierLimit(log), hold.get().getOffsetLimit(log))));
      if (group.kind() == LogGroup.Kind.OUTPUT) {
        recordEnds.addPrefix(log, previous.getOffset(index), previous.getRecordEnd(index));
        offsets[index] =
            legacyEnds.limitTruncation(
                log, offsets[index], committedEnds.containsKey(log), recordEnds);
        deletedRecordEnds.add(recordEnds.getRecordEnd(log, offsets[index]));
      }
      hasAdvanced |= offsets[index] > previous.getOffset(index);
    }
    if (hasAdvanced || appliedOffset > previous.appliedOffset()) {
      transaction.put(
          new Truncation(
              group,
              offsets,
              Math.max(appliedOffset, previous.appliedOffset()),
              deletedRecordEnds,
              findEmissionBound(previous, deletedRecordEnds)));
    }
    return hasAdvanced;
  }

  /** Returns {@link Truncation#emittedBeforeMillis} for the successor of {@code previous}. */
  private long findEmissionBound(Truncation previous, List<RecordEnd> recordEnds) {
    long nowMillis =
        context.getClock().findTimeMillis().orElse(context.getLoop().getWallClockMillis());
    return recordEnds.equals(previous.recordEnds())
        ? previous.emittedBeforeMillis()
        : Math.max(
            previous.emittedBeforeMillis(),
            nowMillis - retention.getMinAgeMillis(previous.group()));
  }

  /** Returns the offset from which the version that is being activated will read {@code log}. */
  private long getBarrierLimit(LogId log) {
    return log.group().kind() == LogGroup.Kind.SOURCE && metadata.isSwitching()
        ? requireNonNull(metadata.getReplacement()).barrier().getOffset(log)
        : Long.MAX_VALUE;
  }

  private void trimSegments() {
    hasDeferredTrims = false;
    for (WrittenLog log : metadata.getWrittenLogs()) {
      long offset = metadata.getTruncationOffset(log.id());
      List<WrittenLog.Segment> segments = log.segments();
      int first = 0;
      while (first < segments.size() - 1 && segments.get(first).endOffset() <= offset) {
        first++;
      }
      if (first > 0 && !trimBudget.tryAcquire(log)) {
        hasDeferredTrims = true;
      } else if (first > 0) {
        WrittenLog trimmed =
            new WrittenLog(
                log.id(),
                log.version() + 1,
                log.epoch(),
                log.status(),
                log.writerId(),
                List.copyOf(segments.subList(first, segments.size())),
                log.baseOffset(),
                log.baseState());
        context
            .getBatcher()
            .commit(
                context.getStore().beginTransaction().put(new WrittenLogRecord(trimmed)),
                log.baseState().estimateBytes(),
                _ -> {});
      }
    }
  }
}
