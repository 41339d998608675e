package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SendResult;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink that nobody reads fills the journals. */
class UnreadSinkTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int BATCH_ROW_COUNT = 1000;
  private static final String PIPELINE =
      """
    pipeline: unread
    sources: {events: {fields: {id: int64, divisor: int64}, producers: 1}}
    components: {ratios: {type: map, input: events, select: {ratio: id / divisor}}}
    sinks: [ratios]
    """;

  private final Simulation simulation = new Simulation(1);
  private SealflowClient client;

  @ParameterizedTest
  @CsvSource({"ratios, 1", "errors, 0"})
  void errorNamesTheSinkAndItsRemedyLosesNothing(String sink, long divisor)
      throws InterruptedException {
    startCluster(ClusterLayout.DEFAULT);
    fillAndDrainSink(sink, divisor);
    assertThat(await(client.getAdminClient().getStorageAlarms())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-32, 64})
  void fullDisksDrainOnceTheSinkIsRead(int kibibytesAboveReserve) throws InterruptedException {
    startCluster(ClusterLayout.DEFAULT);
    long capacityBytes = JournalSettings.SMALL.reserveBytes() + kibibytesAboveReserve * 1024L;
    simulation.getNodes().forEach(node -> node.getDisk().setCapacityBytes(capacityBytes));

    fillAndDrainSink("ratios", 1);
  }

  @Test
  void errorNamesTheFilesOfShardsIfThoseFillTheDisk() {
    startCluster(ClusterLayout.DEFAULT);
    Producer producer = deployAndOpenProducer();
    await(producer.sendBatch(createBatch(producer, 1)));
    simulation.runFor(Duration.ofSeconds(10));
    for (SimulatedNode node : simulation.getNodes()) {
      try (DiskFile copy = node.getContext().disk().openDirectory("shards").openFile("copy")) {
        copy.write(0, ByteBuffer.allocate(8 << 20));
      }
      node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (200 << 10));
    }

    assertThat(sendUntilFailure(producer, 1)).hasMessageContaining("is full");

    assertThat(await(client.getAdminClient().getStorageAlarms()))
        .isNotEmpty()
        .allSatisfy(
            alarm ->
                assertThat(alarm)
                    .contains("copies of checkpoints take 8.0 MiB")
                    .doesNotContain("sink", "disk_budget"));
  }

  @Test
  void drainedNodeRaisesNoAlarmForEntriesThatHaveMoved() {
    startCluster(new ClusterLayout(3, 6, 3, 0, Map.of()));
    assertThat(sendUntilFailure(deployAndOpenProducer(), 1)).hasMessageContaining("is full");
    String alarm = await(client.getAdminClient().getStorageAlarms()).getFirst();
    String nodeName =
        simulation.getNodes().stream()
            .map(node -> node.getSpec().name())
            .filter(alarm::contains)
            .findFirst()
            .orElseThrow();

    await(client.getAdminClient().setDraining(nodeName, true));
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(await(client.getAdminClient().getStorageAlarms()))
        .isNotEmpty()
        .noneMatch(message -> message.contains(nodeName));
  }

  @Test
  void addedRetentionFreesFullJournals() {
    fillJournals();

    replacePipeline(addRetention("1s"));

    simulation.runFor(Duration.ofSeconds(30));
    assertThat(await(client.getAdminClient().getStorageAlarms())).isEmpty();
  }

  @Test
  void retentionAloneChangesWithoutABarrier() {
    fillJournals();

    replacePipeline("# Frees the journals.\n" + addRetention("40s"));

    assertThat(await(client.getAdminClient().getStatus()).pipelineVersion()).isEqualTo(1);
    assertThat(await(client.getAdminClient().getStorageAlarms())).isNotEmpty();
    assertThat(checkChange(PIPELINE).isIdentical()).isFalse();
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(await(client.getAdminClient().getStorageAlarms())).isEmpty();
    assertThat(checkChange(addRetention("40s")).isIdentical()).isTrue();
  }

  @Test
  void cancelledChangeOfTheShardCountAppliesNoRetention() {
    fillJournals();
    CheckedChange checked = checkChange(Bundles.create(addRetention("1s"), Map.of("shards", "2")));

    assertThatThrownBy(
            () ->
                await(
                    new ReplacementClient(client)
                        .replace(checked.change(), Duration.ofSeconds(15))))
        .hasMessageContaining("cancelled");

    simulation.runFor(Duration.ofMinutes(1));
    assertThat(await(client.getAdminClient().getStorageAlarms())).isNotEmpty();
    assertThat(checkChange(PIPELINE).isIdentical()).isTrue();
  }

  @Test
  void cancelledChangeOfAComponentAppliesNoRetention() {
    fillJournals();

    assertThatThrownBy(() -> replacePipeline(addRetention("1s").replace("id / ", "1 / ")))
        .hasMessageContaining("cancelled");

    assertThat(checkChange(PIPELINE).isIdentical()).isTrue();
  }

  private void fillJournals() {
    startCluster(ClusterLayout.DEFAULT);
    assertThat(sendUntilFailure(deployAndOpenProducer(), 1)).hasMessageContaining("is full");
  }

  private static String addRetention(String duration) {
    return PIPELINE.replace("[ratios]", "[{stream: ratios, retention: " + duration + "}]");
  }

  private void replacePipeline(String text) {
    await(
        new ReplacementClient(client).replace(checkChange(text).change(), Duration.ofSeconds(15)));
  }

  private CheckedChange checkChange(String text) {
    return checkChange(Bundles.create(text, Map.of()));
  }

  private CheckedChange checkChange(Bundle bundle) {
    var status = await(new ReplacementClient(client).getStatus());
    Bundle active = await(client.getAdminClient().downloadBundle(status.deployment()));
    return CheckedChange.check(status, active, bundle, CheckedChange.Overrides.NONE);
  }

  private void startCluster(ClusterLayout layout) {
    client =
        new AssembledCluster(
                simulation,
                layout.createNodes(),
                WorkerSettings.DEFAULT,
                JournalSettings.SMALL.withBudgetBytes(256 << 10))
            .connect(simulation.addClient());
  }

  private Producer deployAndOpenProducer() {
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    return await(
        client.openProducer(ProducerOptions.of("events", "0").withTimeout(Duration.ofSeconds(20))));
  }

  private void fillAndDrainSink(String sink, long divisor) throws InterruptedException {
    Producer producer = deployAndOpenProducer();

    assertThat(sendUntilFailure(producer, divisor))
        .hasMessageContainingAll("sink '" + sink + "'", "consume " + sink + " --subscription");
    assertThat(await(client.getAdminClient().getStorageAlarms())).isNotEmpty();

    SinkConsumer consumer =
        await(client.openConsumer(ConsumerOptions.of(sink).withSubscription("reader")));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(await(client.getAdminClient().getStorageAlarms()).getFirst()).contains("'reader'");
    long recordCount = 0;
    for (int round = 0; round < 120 && recordCount <= producer.getLastSavedSequence(); round++) {
      recordCount += readAvailable(consumer);
      await(consumer.commit(consumer.getCursor()));
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(recordCount).isEqualTo(producer.getLastSavedSequence() + 1);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(readAvailable(consumer)).isZero();
  }

  private Throwable sendUntilFailure(Producer producer, long divisor) {
    for (int batchCount = 0; batchCount < 1000; batchCount++) {
      CompletableFuture<SendResult> result = producer.sendBatch(createBatch(producer, divisor));
      simulation.runUntil(result::isDone, TIMEOUT);
      if (result.isCompletedExceptionally()) {
        return result.exceptionNow();
      }
      simulation.runFor(Duration.ofMillis(200));
    }
    throw new AssertionError("the journals did not fill");
  }

  private Batch createBatch(Producer producer, long divisor) {
    BatchBuilder rows = new BatchBuilder(producer.getSchema());
    for (int row = 0; row < BATCH_ROW_COUNT; row++) {
      rows.addRow(List.of(simulation.getRandom().nextLong(), divisor));
    }
    return rows.build();
  }

  private static long readAvailable(SinkConsumer consumer) throws InterruptedException {
    long recordCount = 0;
    for (SinkBatch batch = consumer.poll(Duration.ZERO);
        batch != null;
        batch = consumer.poll(Duration.ZERO)) {
      recordCount += batch.getRowCount();
    }
    return recordCount;
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
