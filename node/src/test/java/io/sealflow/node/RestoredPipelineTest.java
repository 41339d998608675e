package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveMessages.CheckpointTask;
import io.sealflow.protocol.archive.ArchiveMessages.Upload;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of pipelines and producers that the seeded scenario lacks. */
class RestoredPipelineTest extends PoisonFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String SOURCE =
      """
      pipeline: restored
      sources:
        events:
          fields: {time: timestamp, id: int64}
          derived: {second: "window(time, '1s')"}
          seal: [second]
          session_timeout: 2s
          %s
      components:
      """;
  private static final String COUNTS =
      """
        counts: {type: aggregate, input: events, by: [second], compute: {event_count: count(*)}}
      sinks: [counts]
      """;
  private static final String ORDERED_CYCLE =
      """
        entering: {type: map, input: events, select: {depth: 0, id: id, path: 0}}
        merged: {type: union, inputs: [entering, returning]}
        numbered: {type: sequence, input: merged}
        passed: {type: map, input: numbered, select: {depth: depth + 1, id: id, path: sequence_number}}
        unique: {type: distinct, input: passed, by: [depth, id, path]}
        returning: {type: filter, input: unique, where: depth < 20}
      sinks: [numbered]
      """;

  private SimulatedObjectStore store;

  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void stoppedShardDelaysNoBackupAndKeepsItsSkip(Placement placement) {
    startCluster(1, createBundle(placement, 1));
    REMAINING_FAILURES.set(100);
    openProducer();
    sendHour(0);
    sendHour(1);
    restoreFromBackup();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("\"id\":13"));

    skipRecord();
    restoreFromBackup();
    openProducer();
    sendHour(2);

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 30).filter(id -> id != POISON_ID).boxed().toList());
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  /** Without an archived checkpoint, the replicas start on output that follows the record. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "SEAL", "ORDER"})
  void skipWithoutArchivedCheckpointIsRestoredOntoOtherWorkers(Placement placement) {
    nodes = new ArrayList<>(new ClusterLayout(3, 3, 6).createNodes());
    startCluster(1, createBundle(placement, 1));
    simulation.getNetwork().setFilter((_, _, message) -> !isCheckpointTask(message));
    REMAINING_FAILURES.set(100);
    openProducer();
    sendHour(0);
    sendHour(1);
    skipRecord();
    await(admin.createRestorePoint(TIMEOUT));
    assertThat(await(new Archive(store).readLatestRestorePoint()).checkpoints()).isEmpty();

    PoisonDecisions stored =
        PoisonDecisions.streamActive(cluster.getMetadata()).findFirst().orElseThrow();
    List<Integer> lostIds = cluster.getMetadata().getShardNodes(stored.stage(), stored.shard());
    nodes.removeIf(node -> lostIds.contains(node.id()));
    simulation.getNetwork().setFilter((_, _, _) -> true);
    restartCluster(true);
    lostIds.forEach(id -> simulation.getNode(id).crash());
    openProducer();
    sendHour(2);

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 30).filter(id -> id != POISON_ID).boxed().toList());
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  private static boolean isCheckpointTask(Object message) {
    return message instanceof Upload upload && upload.task() instanceof CheckpointTask;
  }

  @Test
  void correctedJarIsRestored() {
    startCluster(1, createBundle(Placement.SEAL, 1));
    REMAINING_FAILURES.set(100);
    openProducer();
    sendHour(0);
    sendHour(1);
    replacePipeline(Placement.SEAL, PoisonJars.CORRECTED_RELEASE);

    restoreFromBackup();
    openProducer();
    sendHour(2);

    assertThat(readColumn("subject.out", "release"))
        .hasSize(30)
        .filteredOn(Long.valueOf(1)::equals)
        .hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void busyOrderedCycleContinuesItsNumbers(long seed) {
    startCluster(seed, createBundle(SOURCE.formatted("") + ORDERED_CYCLE));
    openProducer();
    for (long id = 0; id < 200; id++) {
      var _ = producer.send(List.of(0L, id));
      simulation.runFor(Duration.ofMillis(5));
    }

    restoreFromBackup();
    await(admin.waitUntilDrained(TIMEOUT));

    assertThat(getAlarms()).isEmpty();
    List<Object> ids = readColumn("numbered", "id");
    List<Object> paths = readColumn("numbered", "path");
    assertThat(ids).hasSize(20 * 200);
    Map<Object, Long> lastNumbers = new HashMap<>();
    for (int index = 0; index < ids.size(); index++) {
      Long previous = lastNumbers.put(ids.get(index), index + 1L);
      assertThat(paths.get(index)).isEqualTo(previous == null ? 0L : previous);
    }
  }

  @Test
  void wallClockSealsNothingAndNobodyExpiresBeforeResend() {
    startCluster(1, createBundle(SOURCE.formatted("producers: [a, b, c]") + COUNTS));
    List<ProducerOptions> members =
        Stream.of("a", "b", "c")
            .map(
                name ->
                    ProducerOptions.of("events", name)
                        .withAutoSeal(ProducerOptions.AutoSeal.WALL_CLOCK, Duration.ZERO))
            .toList();
    members.forEach(member -> await(client.openProducer(member)));
    restoreFromBackup();
    long lostMillis = getWallClockMillis();
    List<Producer> producers = new ArrayList<>();
    members.subList(0, 2).forEach(member -> producers.add(await(client.openProducer(member))));
    simulation.runFor(Duration.ofSeconds(20));
    producers.forEach(each -> await(each.send(List.of(lostMillis - 1, 1L))));
    await(producers.get(0).flushAutoSeal());
    await(producers.get(1).send(List.of(getWallClockMillis(), 2L)));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(await(admin.getArchiveStatus(TIMEOUT)).restore().awaitedProducers())
        .containsExactly("events/c");

    Producer last = await(client.openProducer(members.getLast()));
    simulation.runFor(Duration.ofSeconds(5));
    await(last.send(List.of(lostMillis - 1, 3L)));
    await(last.flushAutoSeal());
    await(admin.waitUntilDrained(TIMEOUT));

    assertThat(readColumn("counts", "event_count")).containsExactly(3L, 1L);
  }

  @Test
  void eventsStayForTheirRetentionAcrossRestoreAndThenExpire() {
    startCluster(1, createBundle(SOURCE.formatted("retention: 10m") + COUNTS));
    openProducer();
    sendHour(0);
    simulation.runFor(Duration.ofMinutes(4));
    restoreFromBackup();
    openProducer();
    sendHour(1);
    simulation.runFor(Duration.ofMinutes(5));
    assertThat(readHistory().maxMissingTimeMillis()).isEqualTo(SourceHistory.NO_MISSING_EVENT);
    assertThat(countArchivedEvents()).isEqualTo(20);

    simulation.runFor(Duration.ofMinutes(3));
    assertThat(readHistory().maxMissingTimeMillis()).isZero();
    assertThat(countArchivedEvents()).isEqualTo(10);

    simulation.runFor(Duration.ofMinutes(5));
    assertThat(countArchivedEvents()).isZero();
    assertThat(store.listObjects("events/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesWithoutGapLeaveTimeForRestorePointsAndTruncation(boolean reshards) {
    String text = SOURCE.formatted("") + COUNTS.replace("by: [second]", "by: [id, second]");
    startCluster(1, createBundle(text));
    openProducer();
    await(admin.createRestorePoint(TIMEOUT));
    store.setLatency(Duration.ofMillis(500), Duration.ofMillis(900));
    LogId log = new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0);
    long changeCount = 0;
    for (int round = 0; round < 3; round++) {
      long truncationOffset = cluster.getMetadata().getTruncationOffset(log);
      long endNanos = simulation.getElapsedNanos() + Duration.ofSeconds(25).toNanos();
      while (simulation.getElapsedNanos() < endNanos) {
        await(producer.send(List.of(1000 * changeCount, 1L)));
        await(producer.seal(1000 * ++changeCount));
        changeShardCount(text, 2 + changeCount % 2, reshards);
      }
      assertThat(await(admin.getArchiveStatus(TIMEOUT)).ageMillis()).isLessThan(20_000);
      assertThat(cluster.getMetadata().getTruncationOffset(log)).isGreaterThan(truncationOffset);
    }

    store.setLatency(Duration.ZERO, Duration.ofMillis(1));
    restoreFromBackup();
    await(admin.waitUntilDrained(TIMEOUT));
    assertThat(readColumn("counts", "event_count")).hasSize((int) changeCount).containsOnly(1L);
  }

  @Test
  void unreachableArchivePreventsNoChange() {
    String text = SOURCE.formatted("") + COUNTS.replace("by: [second]", "by: [id, second]");
    startCluster(1, createBundle(text));
    await(admin.createRestorePoint(TIMEOUT));
    store.setReachable(false);
    simulation.runFor(Duration.ofSeconds(10));

    for (int shardCount = 2; shardCount < 6; shardCount++) {
      long startNanos = simulation.getElapsedNanos();
      changeShardCount(text, shardCount, shardCount % 2 == 1);
      assertThat(Duration.ofNanos(simulation.getElapsedNanos() - startNanos)).isLessThan(TIMEOUT);
    }
  }

  private void changeShardCount(String text, long shardCount, boolean reshards) {
    var change = checkChange(Bundles.create(text, Map.of("shards", "" + shardCount))).change();
    await(
        new ReplacementClient(client)
            .replace(
                reshards ? change : change.withNewVersion(), ReplacementClient.DEFAULT_TIMEOUT));
  }

  private SourceHistory readHistory() {
    return await(new Archive(store).readLatestRestorePoint()).sources().getFirst();
  }

  private long countArchivedEvents() {
    Archive archive = new Archive(store);
    SourceHistory history = readHistory();
    return Stream.concat(
            history.pages().stream()
                .flatMap(
                    page ->
                        await(archive.readRecord(page.key(), SourceHistory.Page.class))
                            .increments()
                            .stream()),
            history.recent().stream())
        .flatMap(increment -> increment.objects().stream())
        .flatMap(object -> await(archive.readEntries(object)).stream())
        .mapToLong(
            it ->
                it.entry() instanceof LogEntry.Events events
                    ? EncodedBatch.readRowCount(events.batch())
                    : 0)
        .sum();
  }

  private long getWallClockMillis() {
    return Simulation.START_WALL_CLOCK_MILLIS + simulation.getElapsedNanos() / 1_000_000;
  }

  private static Bundle createBundle(String text) {
    return Bundles.create(text, Map.of());
  }

  private void startCluster(long seed, Bundle bundle) {
    simulation = new Simulation(seed);
    store = new SimulatedObjectStore(simulation);
    cluster = new AssembledCluster(simulation, nodes);
    REMAINING_FAILURES.set(0);
    restartCluster(false);
    await(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  private void openProducer() {
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
  }

  private void restoreFromBackup() {
    await(admin.createRestorePoint(TIMEOUT));
    restartCluster(true);
    assertThat(await(admin.getArchiveStatus(TIMEOUT)).restore().warnings()).isEmpty();
  }

  private void restartCluster(boolean restores) {
    cluster.setArchive(
        new ArchiveConfiguration(store, ArchiveConfiguration.DEFAULT_PERIOD, 2, restores));
    cluster.restartOnEmptyDisks();
    client = cluster.connect(simulation.addClient());
    admin = client.getAdminClient();
  }
}
