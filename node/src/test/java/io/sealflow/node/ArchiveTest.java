package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.ArchiveMessages;
import io.sealflow.protocol.archive.ArchiveOwner;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.control.ArchiveRequests;
import io.sealflow.protocol.control.HealthRequests;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores of assembled nodes. {@code simulate --archive} adds random faults. */
class ArchiveTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration PERIOD = ArchiveConfiguration.DEFAULT_PERIOD;
  private static final LogId FIRST_LOG = new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0);

  private final Simulation simulation = new Simulation(38);
  private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);
  private final Archive archive = new Archive(store);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);
  private SealflowClient client = cluster.connect(simulation.addClient());

  @BeforeEach
  void startWithArchive() {
    cluster.setArchive(new ArchiveConfiguration(store, PERIOD, 2, false));
    cluster.restartOnEmptyDisks();
  }

  @Test
  void restoreKeepsAllBeforeBackupAndResendsCompleteTheSinks() {
    HourlyTotalsJob job = cluster.deployJob();
    produceUntilTruncated(job);
    job.sendHour();
    simulation.runFor(Duration.ofMillis(100));
    createBackup();
    store.setReachable(false);
    job.sealSentHours();
    job.produceHour();

    restoreCluster();
    assertThat(getStatus().restore().awaitedProducers())
        .containsExactly("events/0", "events/1", "events/2");
    job.setClient(client);
    assertThat(job.resendLostEvents()).isEqualTo(600);
    job.produceHour();

    job.verifySinks();
    waitUntil(() -> getProblems().isEmpty());
  }

  @Test
  void unreachableArchiveRaisesAlarmAndHoldsTruncation() {
    HourlyTotalsJob job = cluster.deployJob();
    produceUntilTruncated(job);
    store.setReachable(false);
    long archivedEnd = readEnd(FIRST_LOG);
    for (int hour = 0; hour < 8; hour++) {
      job.produceHour();
      simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(cluster.getMetadata().getTruncationOffset(FIRST_LOG))
        .isLessThanOrEqualTo(archivedEnd);
    assertThat(getProblems())
        .singleElement()
        .asString()
        .contains("no new restore point", "injected fault");

    store.setReachable(true);
    createBackup();
    waitUntil(() -> cluster.getMetadata().getTruncationOffset(FIRST_LOG) > archivedEnd);
    assertThat(getProblems()).isEmpty();
    restoreCluster();
    job.setClient(client);
    assertThat(job.resendLostEvents()).isZero();
    job.verifySinks();
  }

  /**
   * Each node crashes once, so the leader and each uploading replica do. A crashed replica misses
   * entries, which gives its journal files other boundaries than those of its peers.
   */
  @Test
  void crashesBeforeManifestsLeaveNoGapAndEveryReplicaFreesItsJournal() {
    HourlyTotalsJob job = cluster.deployJob();
    produceUntilTruncated(job);
    for (SimulatedNode node : simulation.getNodes()) {
      produceUntilUploadWithoutManifest(job);
      node.losePower();
      store.setReachable(false);
      for (int hour = 0; hour < 20; hour++) {
        job.produceHour();
        simulation.runFor(Duration.ofMillis(500));
      }
      node.restart();
      simulation.runFor(Duration.ofSeconds(20));
      assertLatestPointHasNoGap();
      List<Double> retainedSizes = getJournalSizes();

      store.setReachable(true);
      createBackup();
      assertLatestPointHasNoGap();
      simulation.runFor(Duration.ofSeconds(30));
      assertThat(cluster.getMetadata().getTruncationOffset(FIRST_LOG))
          .isEqualTo(readEnd(FIRST_LOG));
      assertThat(getJournalSizes())
          .zipSatisfy(
              retainedSizes, (size, retainedSize) -> assertThat(size).isLessThan(retainedSize));
    }

    produceUntilUploadWithoutManifest(job);
    restoreCluster();
    assertThat(getStatus().restore().warnings()).isEmpty();
    job.setClient(client);
    assertThat(job.resendLostEvents()).isEqualTo(600);
    job.sealSentHours();
    job.verifySinks();
  }

  /** Every attempt starts from the same objects, and is interrupted later than the previous one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedRestoreGivesIdenticalOutput(boolean erasesDisks) {
    HourlyTotalsJob job = cluster.deployJob();
    produceUntilTruncated(job);
    job.sendHour();
    simulation.runFor(Duration.ofMillis(100));
    createBackup();
    produceUntilUploadWithoutManifest(job);
    stopCluster();
    Map<String, ByteBuffer> objects = new TreeMap<>();
    listKeys("").forEach(key -> objects.put(key, store.readObject(key)));

    // A sync outlasts the step between interruptions, so some of them find unsynced downloads.
    Duration syncLatency = Duration.ofMillis(250);
    simulation.getNodes().forEach(node -> node.getDisk().setSyncLatency(syncLatency, syncLatency));
    int interruptedDownloadCount = 0;
    boolean hasFinished = false;
    for (long delayMillis = 0; !hasFinished; delayMillis += 200) {
      stopCluster();
      listKeys("").forEach(store::removeObject);
      objects.forEach((key, contents) -> waitFor(store.put(key, contents)));
      startRestore();
      simulation.runFor(Duration.ofMillis(delayMillis));
      if (ArchiveRestore.findLatest(cluster.getMetadata()) != null) {
        hasFinished = PendingDownloads.find(cluster.getMetadata()) == null;
        interruptedDownloadCount += hasFinished ? 0 : 1;
      }
      simulation.getNodes().forEach(SimulatedNode::loseUnsyncedData);
      if (erasesDisks) {
        startRestore();
      } else {
        simulation.getNodes().forEach(SimulatedNode::restart);
      }
      waitUntil(() -> getStatus().restore().downloadingNodes().isEmpty());

      assertThat(getStatus().restore().warnings()).isEmpty();
      job.setClient(client);
      assertThat(job.resendLostEvents()).as("after %d ms", delayMillis).isEqualTo(600);
      job.sealSentHours();
      job.verifySinks();
    }
    assertThat(interruptedDownloadCount).isPositive();
  }

  @Test
  void clusterThatRestoreHasFencedConfirmsNoBackup() {
    HourlyTotalsJob job = cluster.deployJob();
    job.produceHour();
    createBackup();
    assertThat(waitFor(new ArchiveOwner(1).claimGeneration(archive, 1))).isTrue();
    List<ObjectStore.ObjectInfo> objects = store.listObjects("");

    assertThatThrownBy(this::createBackup).hasMessageContaining("belongs to another cluster");
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(getProblems()).singleElement().asString().contains("belongs to another cluster");
    assertThat(store.listObjects("")).containsAll(objects);
  }

  @Test
  void newClusterLeavesArchiveOfAnotherUnchanged() {
    cluster.deployJob().produceHour();
    createBackup();
    cluster.restartOnEmptyDisks();
    simulation.runFor(Duration.ofSeconds(1));
    List<ObjectStore.ObjectInfo> objects = store.listObjects("");
    client = cluster.connect(simulation.addClient());

    cluster.deployJob().produceHour();
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(getProblems()).singleElement().asString().contains("--restore");
    assertThat(store.listObjects("")).isEqualTo(objects);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "metadata", "events"})
  void damageOfLatestPointSelectsEarlierOne(String kind) {
    HourlyTotalsJob job = cluster.deployJob();
    job.produceHour();
    createBackup();
    job.produceHour();
    createBackup();
    stopCluster();
    RestorePoint point = waitFor(archive.readLatestRestorePoint());
    String key =
        switch (kind) {
          case "manifest" -> point.getKey();
          case "metadata" -> point.metadata().getPartKey(0);
          default -> point.sources().getFirst().recent().getLast().objects().getFirst().key();
        };
    if (kind.equals("events")) {
      store.removeObject(key);
    } else {
      store.corruptObject(key);
    }

    restoreCluster();

    assertThat(getStatus().restore().warnings()).singleElement().asString().contains(key);
    job.setClient(client);
    assertThat(job.resendLostEvents()).isEqualTo(600);
    job.sealSentHours();
    job.verifySinks();
  }

  @ParameterizedTest
  @ValueSource(strings = {ArchiveKeys.CHECKPOINTS, ArchiveKeys.LOGS})
  void corruptObjectIsNamedUntilItIsReplaced(String prefix) {
    HourlyTotalsJob job = cluster.deployJob();
    produceUntilTruncated(job);
    createBackup();
    stopCluster();
    String key =
        waitFor(archive.readLatestRestorePoint())
            .streamRestoredKeys()
            .filter(each -> each.startsWith(prefix))
            .findFirst()
            .orElseThrow();
    ByteBuffer intact = store.readObject(key);
    store.corruptObject(key);

    startRestore();
    waitUntil(() -> !getStatus().restore().failures().isEmpty());
    assertThat(getStatus().restore().failures())
        .allMatch(text -> text.contains(key + " is corrupt"));

    waitFor(store.put(key, intact));
    waitUntil(() -> getStatus().restore().downloadingNodes().isEmpty());
    job.setClient(client);
    job.verifySinks();
  }

  @Test
  void runningClusterCopiesMissingObjectsAgain() {
    HourlyTotalsJob job = cluster.deployJob();
    produceUntilTruncated(job);
    simulation.runFor(Duration.ofSeconds(20));
    waitFor(archive.readLatestRestorePoint()).streamRestoredKeys().forEach(store::removeObject);

    simulation.runFor(Duration.ofSeconds(30));
    restoreCluster();

    assertThat(getStatus().restore().warnings()).isEmpty();
    job.setClient(client);
    job.verifySinks();
  }

  @Test
  void sinkThatIsKeptForGoodTakesFewObjects() {
    HourlyTotalsJob job = cluster.deployJob();
    for (int hour = 0; hour < 120; hour++) {
      job.produceHour();
      createBackup();
    }

    assertThat(waitFor(archive.readLatestRestorePoint()).entries())
        .filteredOn(object -> object.group().kind() == LogGroup.Kind.OUTPUT)
        .hasSizeLessThan(120);
    restoreCluster();
    job.setClient(client);
    job.verifySinks();
  }

  @Test
  void nodesWriteToNoArchiveButTheLeaders() {
    List<SimulatedObjectStore> stores =
        Stream.generate(() -> new SimulatedObjectStore(simulation)).limit(3).toList();
    cluster.setArchives(node -> new ArchiveConfiguration(stores.get(node.id()), PERIOD, 2, false));
    cluster.restartOnEmptyDisks();
    cluster.deployJob().produceHour();

    createBackup();

    assertThat(stores).filteredOn(each -> !each.listObjects("").isEmpty()).hasSize(1);
  }

  @Test
  void metadataOfManyPartsIsRestored() {
    HourlyTotalsJob job = cluster.deployJob();
    job.produceHour();
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    Random random = new Random(1);
    List<KeyRange> keys =
        random.longs(400_000, 100, Long.MAX_VALUE).mapToObj(key -> KeyRange.of(key, key)).toList();
    waitFor(producer.seal(keys, SealMap.CLOSED));
    for (String name : List.of("1", "2")) {
      waitFor(
          waitFor(client.openProducer(ProducerOptions.of("events", name)))
              .seal(keys, SealMap.CLOSED));
    }
    SealMap sealed = SealMap.ofRanges(keys, SealMap.CLOSED);
    waitUntil(() -> cluster.getMetadata().getClosure(0).region().covers(sealed));
    createBackup();
    assertThat(waitFor(archive.readLatestRestorePoint()).metadata().getPartCount())
        .isGreaterThan(1);

    restoreCluster();

    assertThat(cluster.getMetadata().getClosure(0).region().covers(sealed)).isTrue();
    job.setClient(client);
    job.resendLostEvents();
    job.produceHour();
    job.verifySinks();
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "removedBeforePoint", "removedAfterRestore", "unknown"})
  void resendIsDueUntilNameHasSavedEvent(String name) {
    cluster.deployJob();
    AdminClient admin = client.getAdminClient();
    if (!name.equals("unknown")) {
      ConnectorProducer producer = openProducer(name);
      assertThat(producer.isResendDue()).isFalse();
      sendEvent(producer);
    }
    if (name.equals("removedBeforePoint")) {
      waitFor(admin.removeProducer("events", name));
    }
    createBackup();
    store.setReachable(false);
    sendEvent(openProducer(name));

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restoreCluster();
      assertThat(openProducer(name).isResendDue()).isTrue();
      if (name.equals("removedAfterRestore")) {
        waitFor(client.getAdminClient().removeProducer("events", name));
        simulation.runFor(Duration.ofSeconds(3));
      }
      ConnectorProducer producer = openProducer(name);
      assertThat(producer.isResendDue()).isTrue();
      sendEvent(producer);
      assertThat(producer.isResendDue()).isFalse();
      assertThat(openProducer(name).isResendDue()).isFalse();
      createBackup();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningInputIsResumableUnlessAnotherSessionHasFollowed(boolean hasSuccessor) {
    cluster.deployJob();
    Producer producer = openProducer("0");
    storeInput(producer);
    sendEvent(producer);
    if (hasSuccessor) {
      sendEvent(openProducer("0"));
    }
    createBackup();

    restoreCluster();
    assertThat(openProducer("0").getLastSavedSequence()).isEqualTo(hasSuccessor ? 1 : 0);
    assertThat(getInputHistory("0").isResumable()).isEqualTo(!hasSuccessor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pointHasInputThatBeginsDuringCapture(boolean hasSuccessor) {
    cluster.deployJob();
    Producer producer = openProducer("0");
    createBackup();
    AtomicBoolean hasQueriedSources = new AtomicBoolean();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              boolean isSourceQuery =
                  message instanceof ArchiveMessages.QueryEnds query
                      && query.logs().contains(FIRST_LOG);
              hasQueriedSources.compareAndSet(false, isSourceQuery);
              return !isSourceQuery;
            });
    String previousKey = store.listObjects(ArchiveKeys.RESTORE_POINTS).getLast().key();
    waitUntil(hasQueriedSources::get);
    storeInput(producer);
    sendEvent(producer);
    if (hasSuccessor) {
      openProducer("0");
    }
    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.runUntil(
        () -> !store.listObjects(ArchiveKeys.RESTORE_POINTS).getLast().key().equals(previousKey),
        Duration.ofSeconds(2));

    restoreCluster();
    assertThat(openProducer("0").getLastSavedSequence()).isZero();
    assertThat(getInputHistory("0").inputs()).hasSize(1);
    assertThat(getInputHistory("0").isResumable()).isTrue();
  }

  private ConnectorProducer openProducer(String name) {
    return waitFor(client.openProducer(ProducerOptions.of("events", name), SessionStart.OPENING));
  }

  private void sendEvent(Producer producer) {
    waitFor(producer.send(List.of(Simulation.START_WALL_CLOCK_MILLIS, 1L, 1L)));
  }

  private void storeInput(Producer producer) {
    var input = new ProducerInputs.Input(7L, 0, false, 0, List.of());
    var history = new InputHistory(1, List.of(input), true);
    waitFor(client.getAdminClient().storeInputs("events", "0", producer.getSessionId(), history));
  }

  private InputHistory getInputHistory(String name) {
    return waitFor(client.getAdminClient().describeProducer("events", name)).history();
  }

  private void produceUntilTruncated(HourlyTotalsJob job) {
    while (cluster.getMetadata().getTruncationOffset(FIRST_LOG) == 0) {
      assertThat(simulation.getElapsedNanos()).isLessThan(TIMEOUT.toNanos());
      job.produceHour();
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  /** Returns at the instant when the store has an object of the new hour that no manifest names. */
  private void produceUntilUploadWithoutManifest(HourlyTotalsJob job) {
    createBackup();
    String eventsPrefix = readLatestPoint().sources().getFirst().getOpenPrefix();
    List<String> eventKeys = listKeys(eventsPrefix);
    String manifestKey = listKeys(ArchiveKeys.RESTORE_POINTS).getLast();
    job.produceHour();
    simulation.runUntil(() -> !eventKeys.containsAll(listKeys(eventsPrefix)), TIMEOUT);
    assertThat(listKeys(ArchiveKeys.RESTORE_POINTS)).last().isEqualTo(manifestKey);
  }

  /** Asserts that each truncated log continues in existing objects up to the point's end. */
  private void assertLatestPointHasNoGap() {
    RestorePoint point = readLatestPoint();
    assertThat(listKeys("")).containsAll(point.streamRestoredKeys().toList());
    for (LogPosition end : point.logEnds()) {
      long startOffset = cluster.getMetadata().getTruncationOffset(end.log());
      assertThat(startOffset).as("truncation of %s", end.log()).isLessThanOrEqualTo(end.offset());
      assertThat(
              point.entries().stream()
                  .filter(object -> object.group().equals(end.log().group()))
                  .flatMap(object -> object.ranges().stream())
                  .filter(range -> range.logIndex() == end.log().index())
                  .flatMapToLong(range -> LongStream.range(range.fromOffset(), range.toOffset()))
                  .filter(offset -> offset >= startOffset)
                  .sorted()
                  .toArray())
          .as("offsets of %s", end.log())
          .isEqualTo(LongStream.range(startOffset, end.offset()).toArray());
    }
  }

  private List<Double> getJournalSizes() {
    return simulation.getNodes().stream()
        .map(node -> node.getMetric("sealflow_journal_used_bytes"))
        .toList();
  }

  private List<String> listKeys(String prefix) {
    return store.listObjects(prefix).stream().map(ObjectStore.ObjectInfo::key).toList();
  }

  /** Also works while the store is unreachable. */
  private RestorePoint readLatestPoint() {
    String key = store.listObjects(ArchiveKeys.RESTORE_POINTS).getLast().key();
    SimulatedObjectStore copy = new SimulatedObjectStore(simulation);
    waitFor(copy.put(key, store.readObject(key)));
    return waitFor(new Archive(copy).readLatestRestorePoint());
  }

  private long readEnd(LogId log) {
    return readLatestPoint().logEnds().stream()
        .filter(end -> end.log().equals(log))
        .findFirst()
        .orElseThrow()
        .offset();
  }

  private void stopCluster() {
    simulation.getNodes().forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void startRestore() {
    stopCluster();
    store.setReachable(true);
    cluster.setArchive(new ArchiveConfiguration(store, PERIOD, 2, true));
    cluster.restartOnEmptyDisks();
    client = cluster.connect(simulation.addClient());
  }

  private void restoreCluster() {
    startRestore();
    waitUntil(() -> getStatus().restore().downloadingNodes().isEmpty());
  }

  private void createBackup() {
    waitFor(client.getAdminClient().createRestorePoint(TIMEOUT));
  }

  private ArchiveRequests.ArchiveStatus getStatus() {
    return waitFor(client.getAdminClient().getArchiveStatus(TIMEOUT));
  }

  private List<String> getProblems() {
    return waitFor(client.getAdminClient().getProblems(TIMEOUT)).stream()
        .filter(problem -> problem.kind() == HealthRequests.Problem.Kind.ARCHIVE)
        .map(HealthRequests.Problem::message)
        .toList();
  }

  private void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getElapsedNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getElapsedNanos()).isLessThan(deadlineNanos);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    simulation.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}
