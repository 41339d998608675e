package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveMessages;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deduplication whose state is several times the workers' memory, on faulty disks. */
class StoredStateFaultTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final long RESERVE_BYTES = 256 << 20;
  private static final long MEMORY_BYTES = 128 << 10;
  private static final int ID_COUNT = 20_000;
  private static final String DOWNLOADS = "sealflow_shard_checkpoint_downloads_total";
  private static final String PIPELINE =
      """
      pipeline: stored
      sources:
        events:
          fields: {id: int64, time: timestamp}
          derived: {second: "window(time, '1s')"}
          seal: [second]
          session_timeout: never
      components:
        unique: {type: deduplicate, input: events, by: [id], order_by: [time], release: prefix}
        unique_counts: {type: aggregate, input: unique, by: [second], compute: {total: count(*)}}
        counts: {type: aggregate, input: events, by: [second], compute: {total: count(*)}}
      sinks: [unique_counts, counts]
      """;

  private final List<WeakReference<StageEngine>> engines = new ArrayList<>();
  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(
          simulation,
          ClusterLayout.DEFAULT.createNodes(),
          new WorkerSettings(MEMORY_BYTES, Duration.ofSeconds(1), 1 << 20, 1 << 10, RESERVE_BYTES),
          JournalSettings.SMALL,
          _ -> bundle -> traceEngines(new PipelineCompiler().compile(bundle)));
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final List<SimulatedNode> workers =
      simulation.getNodes().stream()
          .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
          .toList();
  private final Map<String, SinkConsumer> consumers = new HashMap<>();
  private final Map<String, Long> totals = new HashMap<>();
  private Producer producer;
  private long timeMillis;

  @BeforeEach
  void fillState() {
    Bundle bundle = Bundles.create(PIPELINE, Map.of("shards", "1"));
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    List.of("unique_counts", "counts")
        .forEach(sink -> consumers.put(sink, await(client.openConsumer(ConsumerOptions.of(sink)))));
    producer = await(client.openProducer(ProducerOptions.of("events", "0").withTimeout(TIMEOUT)));
    sendIds(ID_COUNT);
    assertTotal("unique_counts", ID_COUNT);
  }

  @Test
  void workersReopenTheirOwnFilesAfterPowerLosses() {
    for (int round = 1; round <= 3; round++) {
      sendIds(ID_COUNT + 5000 * round);
      workers.forEach(SimulatedNode::losePower);
      workers.forEach(SimulatedNode::restart);
    }
    assertTotal("unique_counts", ID_COUNT + 15_000);
    assertThat(workers).allMatch(worker -> worker.getMetric(DOWNLOADS) == 0);
    assertThat(workers).allMatch(worker -> worker.getMetric("sealflow_state_disk_bytes") > 0);
  }

  @Test
  void restartAfterAPowerLossDoesNotGrowWithTheState() {
    SimulatedNode worker = workers.getFirst();
    List<Double> diskBytes = new ArrayList<>();
    for (int idCount : List.of(ID_COUNT, 10 * ID_COUNT)) {
      sendIds(idCount);
      assertTotal("unique_counts", idCount);
      worker.losePower();
      worker.restart();
      simulation.runFor(Duration.ofSeconds(2));

      diskBytes.add(worker.getMetric("sealflow_state_disk_bytes"));
      assertThat(worker.getMetric(DOWNLOADS)).isZero();
      assertThat(worker.getMetric("sealflow_state_lookups_total")).isZero();
      assertThat(worker.getMetric("sealflow_shard_checkpoint_state_bytes")).isBetween(1.0, 64e3);
    }
    assertThat(diskBytes.getLast()).isGreaterThan(5 * diskBytes.getFirst());
  }

  /** The shard counts alternate, and the ids are several times the memory throughout. */
  @Test
  void replacementsRetainNoEarlierEngine() {
    ReplacementClient replacements = new ReplacementClient(client);
    for (int version = 2; version <= 100; version++) {
      VersionStatus status = await(replacements.getStatus());
      Bundle active = await(client.getAdminClient().downloadBundle(status.deployment()));
      Bundle next =
          Bundles.create(
              PIPELINE,
              Map.of("shards", String.valueOf(1 + version % 3), "estimate_rates", "false"));
      CheckedChange checked =
          CheckedChange.check(status, active, next, CheckedChange.Overrides.NONE);
      await(replacements.replace(checked.change().withNewVersion(), TIMEOUT));
      assertThat(workers)
          .allMatch(worker -> worker.getMetric("sealflow_state_memory_bytes") < 4 * MEMORY_BYTES);
    }
    sendIds(ID_COUNT + 1000);
    assertTotal("unique_counts", ID_COUNT + 1000);

    System.gc();
    assertThat(engines).hasSizeGreaterThan(600);
    assertThat(engines).filteredOn(engine -> engine.get() != null).hasSizeLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithCorruptRunsCopiesACheckpoint(boolean isFooterCorrupt) {
    SimulatedNode worker = workers.getFirst();
    worker
        .getDisk()
        .getFileSizes()
        .forEach(
            (path, size) -> {
              if (path.contains("/sorted-")) {
                worker.getDisk().corrupt(path, isFooterCorrupt ? size - 1 : 20);
              }
            });
    worker.restart();
    sendIds(ID_COUNT + 5000);
    assertTotal("unique_counts", ID_COUNT + 5000);
    assertThat(worker.getMetric(DOWNLOADS)).isPositive();
    workers.getLast().crash();
    sendIds(ID_COUNT + 10_000);
    assertTotal("unique_counts", ID_COUNT + 10_000);
  }

  @Test
  void replicaWhoseRunsAPeerFindsCorruptReplacesThem() {
    SimulatedNode worker = workers.getFirst();
    corruptRuns(worker);
    // The empty replica must try the corrupt checkpoint first.
    simulation.getNetwork().cut(workers.get(1).getAddress(), workers.getLast().getAddress());
    workers.getLast().getDisk().wipe();
    workers.getLast().restart();

    simulation.runUntil(() -> worker.getMetric(DOWNLOADS) > 0, TIMEOUT);

    simulation.getNetwork().heal();
    await(client.getAdminClient().waitUntilReplicated(TIMEOUT));
    workers.get(1).crash();
    sendIds(ID_COUNT + 5000);
    assertTotal("unique_counts", ID_COUNT + 5000);
  }

  @Test
  void replicaWhoseRunsAnUploadFindsCorruptReplacesThem() {
    SimulatedObjectStore store = new SimulatedObjectStore(simulation);
    cluster.setArchive(
        new ArchiveConfiguration(store, ArchiveConfiguration.DEFAULT_PERIOD, 2, false));
    store.setReachable(false);
    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));
    SimulatedNode worker = workers.getFirst();
    corruptRuns(worker);
    // The other replicas get no upload.
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver == worker.getAddress()
                    || message.getClass().getEnclosingClass() != ArchiveMessages.class
                    || workers.stream().noneMatch(each -> each.getAddress() == receiver));
    store.setReachable(true);

    simulation.runUntil(() -> worker.getMetric(DOWNLOADS) > 0, TIMEOUT);

    simulation.getNetwork().setFilter((_, _, _) -> true);
    await(client.getAdminClient().createRestorePoint(TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/sorted-", "/state-", "/manifest"})
  void filesThatNobodyReadsAreRepaired(String namePart) {
    simulation.runFor(Duration.ofMinutes(1));
    SimulatedNode worker = workers.getFirst();
    List<String> paths =
        worker.getDisk().getFileSizes().keySet().stream()
            .filter(path -> path.contains(namePart))
            .toList();
    assertThat(paths).isNotEmpty().allSatisfy(path -> worker.getDisk().corrupt(path, 20));

    simulation.runFor(Duration.ofMinutes(11));

    // The repaired worker is now the only one with a checkpoint.
    workers.forEach(SimulatedNode::crash);
    workers.get(1).getDisk().wipe();
    workers.subList(0, 2).forEach(SimulatedNode::restart);
    sendIds(ID_COUNT + 5000);
    assertTotal("unique_counts", ID_COUNT + 5000);
  }

  private static void corruptRuns(SimulatedNode worker) {
    worker.getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.contains("/sorted-"))
        .forEach(path -> worker.getDisk().corrupt(path, 20));
  }

  @Test
  void fullDiskStopsOnlyTheShardThatMustEvict() {
    workers.forEach(worker -> worker.getDisk().setCapacityBytes(RESERVE_BYTES));
    sendIds(2 * ID_COUNT);
    assertTotal("counts", 3 * ID_COUNT);
    assertThat(await(client.getAdminClient().getStatus()).alarms())
        .isNotEmpty()
        .allMatch(alarm -> alarm.message().contains("unique") && alarm.message().contains("disk"));
    workers.forEach(worker -> worker.getDisk().setCapacityBytes(4 * RESERVE_BYTES));
    assertTotal("unique_counts", 2 * ID_COUNT);
    assertThat(await(client.getAdminClient().getStatus()).alarms()).isEmpty();
  }

  @Test
  void fullDiskPausesAStepThatAddsState() {
    int idCount = 10 * ID_COUNT;
    for (int from = 0; from < idCount; from += 1000) {
      sendBatch(from);
    }
    await(client.getAdminClient().waitUntilDrained(TIMEOUT));
    workers.forEach(worker -> worker.getDisk().setCapacityBytes(RESERVE_BYTES));

    await(producer.seal(timeMillis + 1000));

    assertTotal("counts", ID_COUNT + idCount);
    // A step may add 1 MiB and two slices. All ids take 7 MiB.
    assertThat(workers)
        .allSatisfy(
            worker -> assertThat(worker.getMetric("sealflow_state_memory_bytes")).isLessThan(3e6));
    assertThat(await(client.getAdminClient().getStatus()).alarms())
        .isNotEmpty()
        .allMatch(alarm -> alarm.message().contains("unique") && alarm.message().contains("disk"));
    workers.forEach(worker -> worker.getDisk().setCapacityBytes(4 * RESERVE_BYTES));
    assertTotal("unique_counts", idCount);
    assertThat(await(client.getAdminClient().getStatus()).alarms()).isEmpty();
  }

  private CompiledPipeline traceEngines(CompiledPipeline compiled) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.getName().equals("equals")) {
            return proxy == arguments[0];
          }
          Object result = method.invoke(compiled, arguments);
          if (result instanceof StageEngine engine) {
            engines.add(new WeakReference<>(engine));
          }
          return result instanceof CompiledPipeline derived ? traceEngines(derived) : result;
        };
    return (CompiledPipeline)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {CompiledPipeline.class}, handler);
  }

  /** Sends the ids below {@code endId}, with a seal after each batch. */
  private void sendIds(int endId) {
    for (int from = 0; from < endId; from += 1000) {
      sendBatch(from);
      timeMillis += 1000;
      await(producer.seal(timeMillis));
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  private void sendBatch(int firstId) {
    long[] times = new long[1000];
    Arrays.fill(times, timeMillis);
    await(
        producer.sendBatch(
            Batch.of(
                1000,
                Column.of(FieldType.INT64, LongStream.range(firstId, firstId + 1000).toArray()),
                Column.of(FieldType.TIMESTAMP, times))));
  }

  private void assertTotal(String sink, long expectedTotal) {
    simulation.runUntil(() -> pollTotal(sink) >= expectedTotal, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(pollTotal(sink)).isEqualTo(expectedTotal);
  }

  private long pollTotal(String sink) {
    try {
      for (SinkBatch batch; (batch = consumers.get(sink).poll(Duration.ZERO)) != null; ) {
        totals.merge(
            sink,
            Arrays.stream(batch.getColumn("total").values(), 0, batch.getRowCount()).sum(),
            Long::sum);
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    return totals.getOrDefault(sink, 0L);
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
