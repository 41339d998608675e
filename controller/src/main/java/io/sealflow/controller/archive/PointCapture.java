package io.sealflow.controller.archive;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.ShardRepairCheck;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveMessages.PauseCuts;
import io.sealflow.protocol.archive.ArchivedCheckpoint;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RecordKey.Kind;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.metadata.StageShards;
import io.sealflow.protocol.metadata.Truncation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Selects a consistent state of a running cluster without stopping it. It observes each thing
 * before everything from which that derives, so the state lacks no cause of what it includes:
 *
 * <pre>
 * checkpoints, subscriptions, producers' states
 *   outputs and cuts, from the sinks to the sources
 *     metadata, with the seal steps
 *       producers' logs
 *         the inputs of {@code produce}, which are stored before their events
 * </pre>
 *
 * Truncation must pause meanwhile.
 */
final class PointCapture {
  private static final Duration CUT_PAUSE = Duration.ofSeconds(1);
  private static final int MAX_CYCLE_ATTEMPT_COUNT = 16;

  /** A change of these records gives other stages, shards or code to the later observations. */
  private static final List<Kind> STRUCTURE_KINDS =
      List.of(Kind.PIPELINE_VERSION, Kind.SHARD_GENERATION, Kind.POISON_DECISIONS);

  /**
   * A consistent state.
   *
   * @param logEnds of the logs that have entries
   * @param deliveredEnds see {@link RestorePoint#deliveredEnds}
   * @param unboundedLogs see {@link RestorePoint#unboundedLogs}
   */
  record State(
      long timeMillis,
      ClusterMetadata metadata,
      Map<LogId, Long> logEnds,
      Map<LogId, Long> deliveredEnds,
      List<LogId> unboundedLogs,
      Map<LogId, LogMessages.Checkpoint> producerStates,
      List<ArchivedCheckpoint> checkpoints) {}

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final LogEndReader endReader;
  private final List<ArchivedCheckpoint> checkpoints;
  private final long timeMillis;
  private final long startVersion;
  private final List<MetadataSnapshot.Entry> subscriptions;
  private final Map<LogId, Long> logEnds = new TreeMap<>();
  private final Map<LogId, Long> deliveredEnds = new TreeMap<>();
  private final Set<LogId> unboundedLogs = new TreeSet<>();
  private final Map<LogId, LogMessages.Checkpoint> producerStates = new TreeMap<>();
  private ClusterMetadata captured = new ClusterMetadata();

  /** {@code earlierEnds} are those of the previous restore point. */
  PointCapture(
      LeaderContext context,
      LogEndReader endReader,
      List<ArchivedCheckpoint> checkpoints,
      List<LogPosition> earlierEnds) {
    this.context = context;
    this.endReader = endReader;
    this.checkpoints = checkpoints;
    metadata = context.getMetadata();
    timeMillis = context.getLoop().getWallClockMillis();
    startVersion = metadata.getVersion();
    subscriptions =
        metadata.getRecords(Kind.SUBSCRIPTION, MetadataRecord.class).stream()
            .map(it -> new MetadataSnapshot.Entry(metadata.getRecordVersion(it.getKey()), it))
            .toList();
    Stream.concat(
            earlierEnds.stream(), checkpoints.stream().flatMap(it -> it.outputEnds().stream()))
        .forEach(end -> addEnd(end.log(), end.offset()));
  }

  CompletableFuture<State> captureState(ProducerStateReader stateReader) {
    requireSameStructure();
    requireUsableCheckpoints(metadata);
    Iterator<StageOrder.Level> levels = StageOrder.computeLevels(metadata.getVersions()).iterator();
    // This commit follows any truncation that began before the pause.
    return confirmLeadership()
        .thenCompose(_ -> stateReader.readStates())
        .thenAccept(producerStates::putAll)
        .thenCompose(_ -> Futures.runForEach(levels, 1, this::captureLevel))
        .thenCompose(_ -> confirmLeadership())
        .thenRun(this::captureMetadata)
        .thenCompose(_ -> captureSources())
        .thenApply(
            _ -> {
              requireSameStructure();
              requireUsableCheckpoints(captured);
              logEnds.values().removeIf(offset -> offset == 0);
              deliveredEnds
                  .entrySet()
                  .removeIf(end -> end.getValue() <= logEnds.getOrDefault(end.getKey(), 0L));
              return new State(
                  timeMillis,
                  captured,
                  logEnds,
                  deliveredEnds,
                  List.copyOf(unboundedLogs),
                  producerStates,
                  checkpoints);
            });
  }

  private CompletableFuture<Void> captureLevel(StageOrder.Level level) {
    requireSameStructure();
    List<LogId> outputs = new ArrayList<>();
    List<LogId> cuts = new ArrayList<>();
    for (int index : level.stages()) {
      StageShards shards = metadata.getVersions().getShards(index);
      for (int output : shards.stage().outputs()) {
        LogGroup group = new LogGroup(LogGroup.Kind.OUTPUT, output);
        shards.getLatestShards().stream().mapToObj(group::getLog).forEach(outputs::add);
      }
      if (shards.stage().mode().readsCuts() && !level.orderedCycleStages().contains(index)) {
        cuts.add(getCutLog(index));
      }
    }
    return (level.orderedCycleStages().isEmpty()
            ? captureEnds(outputs)
            : captureCycle(level.orderedCycleStages(), outputs, 1)
                .whenComplete((_, _) -> pauseCuts(level.orderedCycleStages(), Duration.ZERO)))
        .thenCompose(_ -> captureEnds(cuts));
  }

  /** Cuts and outputs on a cycle derive from each other, so the cuts must stand still. */
  private CompletableFuture<Void> captureCycle(
      List<Integer> stages, List<LogId> outputs, int attemptNumber) {
    if (attemptNumber > MAX_CYCLE_ATTEMPT_COUNT) {
      throw new ArchiveException("the sequencer does not pause the cuts of a cycle");
    }
    pauseCuts(stages, CUT_PAUSE);
    List<LogId> cuts = stages.stream().map(PointCapture::getCutLog).toList();
    return endReader
        .readEnds(cuts)
        .thenCompose(
            before ->
                captureEnds(outputs)
                    .thenCompose(_ -> confirmLeadership())
                    .thenCompose(_ -> endReader.readEnds(cuts))
                    .thenCompose(
                        after -> {
                          after.forEach(this::addEnd);
                          return after.equals(before)
                              ? CompletableFuture.completedFuture(null)
                              : captureCycle(stages, outputs, attemptNumber + 1);
                        }));
  }

  private void pauseCuts(List<Integer> stages, Duration duration) {
    metadata.getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.SEQUENCER))
        .map(node -> context.getNetwork().getPeer(node.spec().id()))
        .forEach(peer -> peer.send(new PauseCuts(stages, duration.toMillis())));
  }

  private void captureMetadata() {
    MetadataSnapshot snapshot = metadata.createSnapshot(MetadataScope.NODE);
    captured.installSnapshot(
        snapshot.withEntries(
            Stream.concat(
                    snapshot.entries().stream()
                        .filter(entry -> !(entry.record() instanceof SinkSubscription)),
                    subscriptions.stream())
                .toList()));
    PipelineVersions versions = captured.getVersions();
    versions.getOutputEnds().forEach(end -> addEnd(end.log(), end.offset()));
    versions.versions().stream()
        .filter(version -> !version.isActive())
        .flatMap(version -> versions.getWrittenLogs(version).stream())
        .forEach(log -> addEnd(log, captured.getWrittenLog(log).baseOffset()));
    for (Truncation truncation : captured.getRecords(Kind.TRUNCATION, Truncation.class)) {
      for (int index = 0; index < truncation.offsets().length; index++) {
        addEnd(truncation.group().getLog(index), truncation.getOffset(index));
      }
    }
    for (MetadataSnapshot.Entry entry : subscriptions) {
      ((SinkSubscription) entry.record())
          .positions()
          .forEach(it -> deliveredEnds.merge(it.log(), it.offset(), Math::max));
    }
  }

  /** Each log ends within its captured epoch, since a later one may have another producer. */
  private CompletableFuture<Void> captureSources() {
    List<WrittenLog> logs =
        captured.getWrittenLogs().stream()
            .filter(log -> log.id().group().kind() == LogGroup.Kind.SOURCE)
            .toList();
    for (WrittenLog log : logs) {
      LogMessages.Checkpoint state = producerStates.get(log.id());
      addEnd(log.id(), captured.getClosure(log.id()).getOffset(log.id().index()));
      if (state != null && state.offset() > log.baseOffset()) {
        addEnd(log.id(), state.offset());
      } else {
        producerStates.remove(log.id());
      }
      long stateOffset = Math.max(log.baseOffset(), state == null ? 0 : state.offset());
      if (stateOffset < captured.getTruncationOffset(log.id())) {
        throw new ArchiveException("log " + log.id() + " was truncated beyond its known state");
      }
    }
    return captureSourceEnds(logs);
  }

  /** A changed record of inputs may call events complete, so its log's end is read again. */
  private CompletableFuture<Void> captureSourceEnds(List<WrittenLog> logs) {
    return logs.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : captureEnds(logs.stream().map(WrittenLog::id).toList())
            .thenCompose(_ -> confirmLeadership())
            .thenCompose(_ -> captureSourceEnds(captureChangedInputs(logs)));
  }

  /** Returns those of {@code logs} whose captured session has stored its inputs again. */
  private List<WrittenLog> captureChangedInputs(List<WrittenLog> logs) {
    List<WrittenLog> changedLogs = new ArrayList<>();
    Map<RecordKey, MetadataSnapshot.Entry> changes = new TreeMap<>();
    for (WrittenLog log : logs) {
      ProducerRecord producer = captured.getProducer(log.id());
      if (producer == null || log.status() == WrittenLog.Status.CLOSED) {
        continue;
      }
      ProducerInputs earlier =
          ProducerInputs.getRecord(captured, producer.source(), producer.name());
      ProducerInputs later = ProducerInputs.getRecord(metadata, producer.source(), producer.name());
      if (later.revision() == earlier.revision()
          && Objects.equals(later.externalInput(), earlier.externalInput())) {
        continue;
      }
      if (metadata.getWrittenLog(log.id()).epoch() != log.epoch()) {
        throw new ArchiveException(
            "producer '%s' has changed its session and its inputs".formatted(producer.name()));
      }
      changedLogs.add(log);
      changes.put(later.getKey(), new MetadataSnapshot.Entry(captured.getVersion(), later));
    }
    if (!changes.isEmpty()) {
      MetadataSnapshot snapshot = captured.createSnapshot(MetadataScope.NODE);
      snapshot.entries().forEach(entry -> changes.putIfAbsent(entry.record().getKey(), entry));
      captured = new ClusterMetadata();
      captured.installSnapshot(snapshot.withEntries(List.copyOf(changes.values())));
    }
    return changedLogs;
  }

  private CompletableFuture<Void> captureEnds(List<LogId> logs) {
    return endReader.readEnds(logs).thenAccept(ends -> ends.forEach(this::addEnd));
  }

  private void addEnd(LogId log, LogEndReader.End end) {
    addEnd(log, end.offset());
    deliveredEnds.merge(log, end.deliveredOffset(), Math::max);
    if (!end.isBounded()) {
      unboundedLogs.add(log);
    }
  }

  private void addEnd(LogId log, long offset) {
    logEnds.merge(log, offset, Math::max);
  }

  /** A deposed leader lacks steps and epochs from which the observed outputs may derive. */
  private CompletableFuture<Void> confirmLeadership() {
    MetadataStore store = context.getStore();
    return Futures.awaitCallback(done -> store.commit(store.beginTransaction(), _ -> done.run()));
  }

  private void requireSameStructure() {
    if (metadata.isSwitching()
        || Resharding.getRunning(metadata).stream().anyMatch(it -> it.phase().isSwitching())
        || STRUCTURE_KINDS.stream()
            .flatMap(kind -> metadata.getRecords(kind, MetadataRecord.class).stream())
            .anyMatch(record -> metadata.getRecordVersion(record.getKey()) > startVersion)) {
      throw new ArchiveException("the pipeline is being changed");
    }
  }

  private void requireUsableCheckpoints(ClusterMetadata state) {
    Map<RecordKey, ShardStatus.Checkpoint> positions = new HashMap<>();
    checkpoints.forEach(
        checkpoint -> positions.put(checkpoint.getShardKey(), checkpoint.position()));
    PipelineVersions versions = state.getVersions();
    for (int stage : versions.getActive().stages().toList()) {
      for (int shard : versions.getShards(stage).getLatestShards().toList()) {
        ShardStatus.Checkpoint position = positions.get(ShardPlacement.getKey(stage, shard));
        if (!ShardRepairCheck.canResume(state, stage, shard, position)) {
          throw new ArchiveException(
              "shard %d of stage %s has no archived checkpoint yet"
                  .formatted(shard, versions.getShards(stage).stage().name()));
        }
      }
    }
  }

  private static LogId getCutLog(int stage) {
    return new LogGroup(LogGroup.Kind.CUTS, stage).getLog(0);
  }
}
