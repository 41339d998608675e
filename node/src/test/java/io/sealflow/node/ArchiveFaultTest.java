package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.ArchiveMessages;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.env.ObjectStore.ObjectInfo;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.SimulatedMount;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmed backup can be restored, and backups resume, whatever the archive has suffered. */
class ArchiveFaultTest {
  private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(10);

  private final ArchivedCluster cluster = new ArchivedCluster(41);
  private final Simulation simulation = cluster.simulation;
  private final SimulatedObjectStore store = cluster.store;

  static Stream<Arguments> streamUnmounts() {
    return IntStream.range(1, 8)
        .boxed()
        .flatMap(nodeMask -> Stream.of(false, true).map(each -> Arguments.of(nodeMask, each)));
  }

  @ParameterizedTest
  @MethodSource("streamUnmounts")
  void shareHasEveryBackupThatIsConfirmedAfterUnmount(int nodeMask, boolean restartsNodes) {
    List<SimulatedMount> mounts = startWithMounts();
    HourlyTotalsJob job = cluster.nodes.deployJob();
    job.produceHour();
    cluster.createBackup();

    for (int index = 0; index < mounts.size(); index++) {
      mounts.get(index).setMounted((nodeMask >> index & 1) == 0);
    }
    if (restartsNodes) {
      cluster.stopNodes();
      simulation.getNodes().forEach(SimulatedNode::restart);
    }
    int unconfirmedHourCount = 0;
    for (int hour = 0; hour < 12; hour++) {
      job.produceHour();
      unconfirmedHourCount = cluster.tryBackup(BACKUP_TIMEOUT) ? 0 : unconfirmedHourCount + 1;
    }
    cluster.restoreNodes();

    assertThat(cluster.getStatus().restore().warnings()).isEmpty();
    job.setClient(cluster.client);
    assertThat(job.resendLostEvents()).isLessThanOrEqualTo(600L * unconfirmedHourCount);
    job.sealSentHours();
    job.verifySinks();
  }

  @Test
  void backupsResumeAfterRemount() {
    List<SimulatedMount> mounts = startWithMounts();
    HourlyTotalsJob job = cluster.nodes.deployJob();
    cluster.createBackup();
    mounts.forEach(mount -> mount.setMounted(false));
    job.produceHour();
    assertThat(cluster.tryBackup(Duration.ofMinutes(1))).isFalse();
    assertThat(cluster.getStatus().failure()).contains("Mount it again");

    mounts.forEach(mount -> mount.setMounted(true));
    cluster.createBackup();

    assertRestoreLosesNothing(job);
  }

  /** Stands for a node that reports uploads to another directory with a copy of the owner. */
  @Test
  void pointIsNotPublishedWhileLeaderLacksUploadedObject() {
    HourlyTotalsJob job = cluster.nodes.deployJob();
    job.produceHour();
    cluster.createBackup();
    List<String> pointKeys = listKeys(ArchiveKeys.RESTORE_POINTS);
    List<String> eventKeys = listKeys("events/");
    simulation
        .getNetwork()
        .setFilter(
            (_, _, _) -> {
              listKeys("events/").stream()
                  .filter(key -> !eventKeys.contains(key))
                  .forEach(store::removeObject);
              return true;
            });
    job.produceHour();

    assertThat(cluster.tryBackup(Duration.ofMinutes(1))).isFalse();
    assertThat(listKeys(ArchiveKeys.RESTORE_POINTS)).isEqualTo(pointKeys);
    assertThat(cluster.getStatus().failure()).contains("the leader does not see");

    simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.createBackup();
    assertRestoreLosesNothing(job);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ArchiveKeys.GENERATIONS, ArchiveKeys.CHECKPOINTS, ArchiveKeys.LOGS})
  void firstBackupAfterDeletionOfObjectsIsComplete(String prefix) {
    HourlyTotalsJob job = cluster.nodes.deployJob();
    job.produceHour();
    cluster.waitUntil(() -> !listKeys(ArchiveKeys.CHECKPOINTS).isEmpty());
    cluster.createBackup();
    listKeys(prefix).forEach(store::removeObject);
    job.produceHour();

    cluster.createBackup();

    assertRestoreLosesNothing(job);
  }

  /** The 33rd small object of a log makes the next point copy all of its entries again. */
  @ParameterizedTest
  @ValueSource(ints = {8, 100})
  void sinkThatIsCommittedWhileItsObjectsAreMergedStopsNoBackup(int outageSeconds) {
    HourlyTotalsJob job = cluster.nodes.deployJob();
    SinkConsumer consumer =
        cluster.waitFor(
            cluster.client.openConsumer(ConsumerOptions.of("totals").withSubscription("reader")));
    AtomicBoolean isMerging = new AtomicBoolean();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof ArchiveMessages.Upload upload
                  && upload.task() instanceof ArchiveMessages.EntriesTask task
                  && task.group().kind() == LogGroup.Kind.OUTPUT
                  && task.ranges().stream()
                      .anyMatch(range -> range.fromOffset() == 0 && range.toOffset() > 30)) {
                isMerging.set(true);
              }
              return !isMerging.get() || !(message instanceof ArchiveMessages.Upload);
            });
    for (int hour = 0; !isMerging.get(); hour++) {
      assertThat(hour).isLessThan(500);
      job.produceHour();
      cluster.tryBackup(Duration.ofSeconds(1));
    }
    List<LogPosition> ends =
        cluster.waitFor(cluster.client.getAdminClient().waitUntilDrained(ArchivedCluster.TIMEOUT));
    cluster.waitUntil(
        () -> HourlyTotalsJob.pollBatch(consumer) == null && consumer.hasReached(ends));
    cluster.waitFor(consumer.commit(consumer.getCursor()));
    simulation.runFor(Duration.ofSeconds(outageSeconds));

    simulation.getNetwork().setFilter((_, _, _) -> true);

    assertThat(cluster.tryBackup(Duration.ofMinutes(1))).isTrue();
    cluster.restoreNodes();
    assertThat(cluster.getStatus().restore().warnings()).isEmpty();
  }

  /** As at a full journal, each capture takes long, and follows the previous point at once. */
  @Test
  void truncationRunsBetweenConsecutiveCaptures() {
    HourlyTotalsJob job = cluster.nodes.deployJob();
    store.setLatency(Duration.ZERO, Duration.ZERO);
    Map<Long, Integer> queryCounts = new HashMap<>();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof ArchiveMessages.QueryEnds query)
                    || queryCounts.merge(query.queryId(), 1, Integer::sum) > 24);
    requestBackupsWithoutPause();
    requestBackupsWithoutPause();
    job.produceHour();

    LogId log = new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0);
    simulation.runUntil(
        () -> cluster.nodes.getMetadata().getTruncationOffset(log) > 0, Duration.ofSeconds(40));
  }

  @Test
  void replacedObjectIsNotReportedDuringSlowDownload() {
    HourlyTotalsJob job = cluster.nodes.deployJob();
    job.produceHour();
    cluster.createBackup();
    cluster.stopNodes();
    RestorePoint point = cluster.waitFor(new Archive(store).readLatestRestorePoint());
    String key = point.entries().getFirst().key();
    ByteBuffer intactContents = store.readObject(key);
    store.corruptObject(key);
    cluster.startRestore();
    cluster.waitUntil(() -> !cluster.getStatus().restore().failures().isEmpty());

    cluster.waitFor(store.put(key, intactContents));
    store.setLatency(Duration.ofSeconds(5), Duration.ofSeconds(5));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getStatus().restore().downloadingNodes()).isNotEmpty();
    assertThat(cluster.getStatus().restore().failures()).isEmpty();
    cluster.waitUntil(() -> cluster.getStatus().restore().downloadingNodes().isEmpty());
  }

  @Test
  void restoreContinuesAndFinishesWithoutWorkerThatNeverStarts() {
    ArchivedCluster large =
        new ArchivedCluster(
            41, each -> new AssembledCluster(each, new ClusterLayout(3, 3, 4).createNodes()));
    HourlyTotalsJob job = large.nodes.deployJob();
    job.produceHour();
    job.sendHour();
    large.createBackup();
    ClusterMetadata metadata = large.nodes.getMetadata();
    NodeSpec absentNode =
        metadata.getNode(metadata.getShardPlacements().getFirst().nodes().getFirst()).spec();
    large.startRestore();
    large.simulation.getNodes().stream()
        .filter(node -> node.getAddress() == absentNode.id())
        .forEach(SimulatedNode::crash);
    large.waitUntil(
        () -> large.getStatus().restore().downloadingNodes().equals(List.of(absentNode.name())));

    job.setClient(large.client);
    job.resendLostEvents();
    job.sealSentHours();
    job.verifySinks();

    large.waitFor(large.client.getAdminClient().setDraining(absentNode.name(), true));
    large.waitUntil(() -> large.getStatus().restore().downloadingNodes().isEmpty());
    large.waitUntil(
        () -> large.store.listObjects(ArchiveKeys.RESTORE_POINTS + "000000-").isEmpty());
  }

  private void requestBackupsWithoutPause() {
    var _ =
        cluster
            .client
            .getAdminClient()
            .createRestorePoint(ArchivedCluster.TIMEOUT)
            .thenRun(this::requestBackupsWithoutPause);
  }

  private List<SimulatedMount> startWithMounts() {
    cluster.stopNodes();
    listKeys("").forEach(store::removeObject);
    List<SimulatedMount> mounts =
        Stream.generate(() -> new SimulatedMount(simulation, store)).limit(3).toList();
    cluster.startOnEmptyDisks(mounts::get, false);
    return mounts;
  }

  private void assertRestoreLosesNothing(HourlyTotalsJob job) {
    cluster.restoreNodes();
    assertThat(cluster.getStatus().restore().warnings()).isEmpty();
    job.setClient(cluster.client);
    assertThat(job.resendLostEvents()).isZero();
    job.verifySinks();
  }

  private List<String> listKeys(String prefix) {
    return store.listObjects(prefix).stream().map(ObjectInfo::key).toList();
  }
}
