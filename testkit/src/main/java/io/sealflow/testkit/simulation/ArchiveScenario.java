package io.sealflow.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.AdminClient;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.env.ObjectStore.ObjectInfo;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives a cluster under faults, also of the archive, then erases every disk and restores it,
 * once or twice. Producers resend, and consumers drop the records that their refused cursors had
 * passed. The sinks must then hold what the oracle computes for an uninterrupted run.
 */
final class ArchiveScenario {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveScenario.class);
  private static final Duration BACKUP_TIMEOUT = Duration.ofMinutes(10);
  private static final List<String> CLEANED_PREFIXES =
      List.of(ArchiveKeys.METADATA, ArchiveKeys.CHECKPOINTS, ArchiveKeys.LOGS);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedPipeline pipeline;
  private final ClusterSimulation run;
  private final SimulatedObjectStore store;
  private final Duration period;
  private final @Nullable Replacer replacer;

  /** What was acknowledged or delivered before the latest backup that has returned. */
  private Map<ProducerInput, Long> backedUpSequences = Map.of();

  private Map<LogId, Long> backedUpOffsets = Map.of();
  private SimulatedClient operator;
  private boolean hasArchiveFaults;

  ArchiveScenario(
      Simulation simulation, PipelineCache pipelines, SimulatedPipeline.Variant variant) {
    this.simulation = simulation;
    random = simulation.getRandom();
    int changeKind = random.nextInt(4);
    SimulatedPipeline.Variant ordered = random.nextBoolean() ? variant.withKeyedOrder() : variant;
    pipeline =
        pipelines.getPipeline(
            changeKind == 2 ? ordered.withTableCount(SimulatedPipeline.TABLES.size()) : ordered);
    run = new ClusterSimulation(simulation, pipelines, pipeline);
    store = new SimulatedObjectStore(simulation);
    store.setChangeListener(new RestorePointChecker(store)::checkLatestPoint);
    period = Duration.ofMillis(random.nextInt(250, 3000));
    configureArchive(false);
    simulation.getNodes().forEach(SimulatedNode::restart);
    replacer =
        changeKind < 2 ? new Replacer(simulation, run.getCluster(), pipelines, pipeline) : null;
    if (replacer != null && changeKind == 0) {
      replacer.enableResharding();
    }
    operator = simulation.addClient();
    run.addMetadataObserver(ArchiveScenario::checkExpiry);
  }

  /** Returns the count of each injected fault, or throws if a promise is broken. */
  Map<Fault, Long> runScenario() {
    run.startPipeline();
    run.waitFor("the first backup", requestBackup(connectOperator()));
    if (random.nextInt(4) == 0) {
      runUntilDisaster();
      restoreCluster();
    }
    runUntilDisaster();
    LookupChecker lookups = new LookupChecker(pipeline.analysis());
    run.addMetadataObserver(lookups::observeMetadata);
    restoreCluster();
    LookupClient client =
        pipeline.variant().tableCount() == 0 ? null : new LookupClient(simulation, run, lookups);
    if (random.nextBoolean()) {
      awaitResends();
      run.runFaultRound(false);
    }
    run.finishInputs();
    run.checkOutputs();
    if (client != null) {
      client.awaitAnswers(run);
      lookups.checkAnswers(run.getWorkload().getReaders().getFirst());
    }
    checkDeletion();
    return run.getFaults().getCounts();
  }

  private void configureArchive(boolean restores) {
    run.getCluster()
        .setArchive(new ArchiveConfiguration(store, period, random.nextInt(1, 4), restores));
  }

  private AdminClient connectOperator() {
    operator.crash();
    operator = simulation.addClient();
    return run.getCluster().connect(operator).getAdminClient();
  }

  /** The faults heal just after the disks are erased, so the last restore point is from them. */
  private void runUntilDisaster() {
    scheduleBackup(connectOperator());
    if (random.nextBoolean()) {
      awaitResends();
      if (replacer != null) {
        replacer.start();
      }
      runWithArchiveFaults(() -> run.runFaultRound(false));
    }
    if (replacer != null) {
      replacer.restart();
      replacer.start();
    }
    boolean hasNodeFaults = random.nextInt(3) > 0;
    if (hasNodeFaults) {
      run.getFaults().startFaults(false);
    }
    runWithArchiveFaults(() -> simulation.runFor(Duration.ofMillis(random.nextInt(500, 9000))));
    LOGGER.debug("Erasing all disks");
    operator.crash();
    if (replacer != null) {
      replacer.restart();
    }
    configureArchive(true);
    run.eraseCluster();
    run.getFaults().healFaults();
  }

  private void restoreCluster() {
    if (random.nextBoolean()) {
      // Controllers give up a restore whose archive keeps failing, so only the nodes have faults.
      run.injectFaults(false);
    }
    int generation = run.getRestoreCount();
    run.waitUntil(
        "the downloads",
        () ->
            ArchiveRestore.getGeneration(run.getMetadata()) == generation
                && PendingDownloads.find(run.getMetadata()) == null);
    ArchiveRestore restore = requireNonNull(ArchiveRestore.findLatest(run.getMetadata()));
    Promise.SAVED_ONCE.require(restore.warnings().isEmpty(), () -> "" + restore.warnings());
    Map<LogId, Long> ends = restore.getEndOffsets();
    backedUpOffsets.forEach(
        (log, offset) ->
            Promise.SAVED_ONCE.require(
                ends.getOrDefault(log, 0L) >= offset,
                () -> "the restore has lost entries of %s below %d".formatted(log, offset)));
    backedUpSequences.forEach(ProducerInput::requireSavedSequence);
    run.resumeClients(ends);
  }

  /** A round of faults may lose a producer for good, which must then be able to expire. */
  private void awaitResends() {
    run.waitUntil(
        "the resends",
        () ->
            run.getMetadata()
                .getRecords(RecordKey.Kind.PENDING_RESEND, PendingResend.class)
                .isEmpty());
  }

  private void runWithArchiveFaults(Runnable action) {
    hasArchiveFaults = true;
    scheduleArchiveFault();
    action.run();
    hasArchiveFaults = false;
    healArchive();
  }

  private void scheduleArchiveFault() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(100, 3000)),
        () -> {
          if (hasArchiveFaults) {
            healArchive();
            switch (random.nextInt(6)) {
              case 0 -> store.setReachable(false);
              case 1 -> store.setFailureProbability(random.nextDouble(0.3));
              case 2 -> store.setLatency(Duration.ZERO, Duration.ofMillis(random.nextInt(1500)));
              case 3 -> store.setStallProbability(random.nextDouble(0.02));
              default -> {}
            }
            scheduleArchiveFault();
          }
        });
  }

  private void healArchive() {
    store.setReachable(true);
    store.setFailureProbability(0);
    store.setStallProbability(0);
    store.setLatency(Duration.ofMillis(1), Duration.ofMillis(20));
  }

  private void scheduleBackup(AdminClient admin) {
    operator
        .getLoop()
        .schedule(
            Duration.ofMillis(random.nextInt(3000)),
            () -> {
              var _ = requestBackup(admin).thenRun(() -> scheduleBackup(admin));
            });
  }

  private CompletableFuture<Void> requestBackup(AdminClient admin) {
    Map<ProducerInput, Long> sequences = new LinkedHashMap<>();
    run.getInputs().forEach(input -> sequences.put(input, input.getLastAcknowledgedSequence()));
    Map<LogId, Long> offsets = run.getChecker().getDeliveredEnds();
    return admin
        .createRestorePoint(BACKUP_TIMEOUT)
        .thenRun(
            () -> {
              backedUpSequences = sequences;
              backedUpOffsets = offsets;
            });
  }

  private static void checkExpiry(ClusterMetadata metadata, MetadataChange change) {
    if (change.delta() == null) {
      return;
    }
    for (ProducerRecord producer : change.getUpdated(ProducerRecord.class)) {
      Promise.SEALED.require(
          producer.state() != ProducerRecord.State.EXPIRED
              || PendingResend.find(metadata, producer) == null,
          () -> "producer " + producer.name() + " has expired before it could resend");
    }
  }

  /** An idle cluster's archive must come to hold only what its few restore points name. */
  private void checkDeletion() {
    simulation.runFor(period.multipliedBy(8).plusSeconds(10));
    Archive archive = new Archive(store);
    List<ObjectInfo> manifests = store.listObjects(ArchiveKeys.RESTORE_POINTS);
    List<String> keys =
        CLEANED_PREFIXES.stream()
            .flatMap(prefix -> store.listObjects(prefix).stream())
            .map(ObjectInfo::key)
            .toList();
    RestorePoint latest = run.waitFor("a restore point", archive.readLatestRestorePoint());
    Set<String> namedKeys = latest.streamRestoredKeys().collect(Collectors.toSet());
    simulation.runFor(period.multipliedBy(8).plusSeconds(5));
    RestorePoint later = run.waitFor("a restore point", archive.readLatestRestorePoint());
    later.streamRestoredKeys().forEach(namedKeys::add);
    List<String> unnamedKeys =
        Stream.concat(keys.stream(), manifests.stream().map(ObjectInfo::key))
            .filter(key -> !namedKeys.contains(key) && !store.listObjects(key).isEmpty())
            .toList();
    Promise.PROGRESS.require(unnamedKeys.isEmpty(), () -> unnamedKeys + " were not deleted");
  }
}
