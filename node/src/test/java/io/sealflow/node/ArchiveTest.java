package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.ArchiveOwner;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.control.ArchiveRequests;
import io.sealflow.protocol.control.HealthRequests;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

  private void produceUntilTruncated(HourlyTotalsJob job) {
    while (cluster.getMetadata().getTruncationOffset(FIRST_LOG) == 0) {
      assertThat(simulation.getElapsedNanos()).isLessThan(TIMEOUT.toNanos());
      job.produceHour();
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  private long readEnd(LogId log) {
    String key = store.listObjects(ArchiveKeys.RESTORE_POINTS).getLast().key();
    SimulatedObjectStore copy = new SimulatedObjectStore(simulation);
    waitFor(copy.put(key, store.readObject(key)));
    return waitFor(new Archive(copy).readLatestRestorePoint()).logEnds().stream()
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
