package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A restore point that is captured while all workers recover lacks delivered entries, which the
 * restored replicas compute again.
 */
class RestoredLogEndTest {
  private static final String PIPELINE =
      """
      pipeline: ends
      sources:
        payments:
          fields: {event_time: {type: timestamp, unit: ms}, card_id: int64, amount: int64}
          derived: {second: "window(event_time, '1s')"}
          seal: [second]
      components:
        totals: {type: aggregate, input: payments, by: [card_id, second], compute: {total: sum(amount)}}
        balances: {type: aggregate, input: payments, by: [card_id], emit: running, compute: {balance: sum(amount)}}
        numbered: {type: sequence, input: balances, by: [card_id]}
        firsts: {type: distinct, input: payments, by: [amount]}
      sinks: [totals, balances, numbered, firsts]
      """;
  private static final String WIDE_PIPELINE =
      """
      pipeline: wide
      sources:
        payments: {fields: {card_id: int64, note: string}}
      components:
        numbered: {type: sequence, input: payments, by: [card_id]}
      sinks: [numbered]
      """;
  private static final List<String> SINKS = List.of("totals", "balances", "numbered", "firsts");
  private static final int EVENT_COUNT = 20;
  private static final int WIDE_EVENT_COUNT = 200;

  private ArchivedCluster cluster;

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  /** Draws the times of the events, and the loss of input messages after the restore. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void consumerCatchesUpOnlyAfterAllDeliveredRecords(int seed) {
    Random random = new Random(seed);
    cluster = seed % 2 == 0 ? new ArchivedCluster(seed) : createSeparateNodes(seed);
    Producer producer = deployAndOpenProducer(PIPELINE);
    for (long index = 0; index < EVENT_COUNT; index++) {
      cluster.waitFor(producer.send(List.of(index * 1000, index % 3, index)));
      cluster.waitFor(producer.seal(index * 1000 + 1000));
      cluster.simulation.runFor(Duration.ofMillis(random.nextInt(seed % 3 == 0 ? 4000 : 100)));
    }
    cluster.waitFor(cluster.client.getAdminClient().waitUntilDrained(ArchivedCluster.TIMEOUT));
    assertThat(readUntilCaughtUp(openConsumers(SINKS))).containsOnly(EVENT_COUNT);
    createBackupDuringRecovery();

    cluster.startRestore();
    long endNanos = cluster.simulation.getElapsedNanos() + Duration.ofSeconds(15).toNanos();
    double lossProbability = List.of(0.5, 0.9, 1.0).get(random.nextInt(3));
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof FeedMessages.Data)
                    || random.nextDouble() >= lossProbability
                    || cluster.simulation.getElapsedNanos() > endNanos);

    assertThat(readUntilCaughtUp(openConsumers(SINKS))).containsOnly(EVENT_COUNT);
  }

  /** One voter of the delivered records is silent, and the other has lost them with its disk. */
  @ParameterizedTest
  @CsvSource({"1, true, 1", "2, true, 2", "3, false, 1", "4, false, 2"})
  void consumerCatchesUpOnlyAfterRecordsThatNoAnsweringReplicaHeld(
      int seed, boolean isDiskEmpty, int restoreCount) {
    cluster = createSeparateNodes(seed);
    Producer producer = deployAndOpenProducer(WIDE_PIPELINE);
    cluster.waitFor(producer.send(List.of(7L, "first")));
    cluster.waitFor(cluster.client.getAdminClient().waitUntilDrained(ArchivedCluster.TIMEOUT));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    List<Integer> workerIds = getWorkers().stream().map(node -> node.getSpec().id()).toList();
    SimulatedNode restarted = getWorkers().get(1);
    var oldDisk = restarted.getDisk().takeSnapshot();
    cluster.store.setReachable(false);
    dropInput(workerIds.subList(0, 1));
    for (int index = 1; index < EVENT_COUNT; index++) {
      cluster.waitFor(producer.send(List.of(7L, "later")));
    }
    cluster.simulation.runFor(Duration.ofMillis(500));
    assertThat(readUntilCaughtUp(openConsumers(List.of("numbered")))).containsOnly(EVENT_COUNT);

    dropInput(workerIds);
    getWorkers().subList(1, 3).forEach(SimulatedNode::crash);
    if (isDiskEmpty) {
      restarted.getDisk().wipe();
    } else {
      restarted.getDisk().restore(oldDisk);
    }
    restarted.restart();
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.store.setReachable(true);
    for (int count = 0; count < restoreCount; count++) {
      cluster.createBackup();
      cluster.restoreNodes();
    }
    cluster.simulation.schedule(Duration.ofSeconds(15), () -> dropInput(List.of()));

    assertThat(readUntilCaughtUp(openConsumers(List.of("numbered")))).containsOnly(EVENT_COUNT);
  }

  /**
   * The first restore point bounds the delivered entries, and no replica has them at the second.
   */
  @Test
  void consumerCatchesUpOnlyAfterAllDeliveredRecordsAfterASecondRestore() {
    cluster = createSeparateNodes(1);
    Producer producer = deployAndOpenProducer(WIDE_PIPELINE);
    cluster.waitFor(producer.send(List.of(7L, "first")));
    cluster.simulation.runFor(Duration.ofSeconds(10));
    cluster.store.setReachable(false);
    cluster.waitFor(producer.send(List.of(7L, "later")));
    cluster.simulation.runFor(Duration.ofMillis(200));
    assertThat(readUntilCaughtUp(openConsumers(List.of("numbered")))).containsOnly(2);
    dropInput(getWorkers().stream().map(node -> node.getSpec().id()).toList());
    getWorkers().forEach(SimulatedNode::restart);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.store.setReachable(true);

    for (int count = 0; count < 2; count++) {
      cluster.createBackup();
      cluster.restoreNodes();
    }
    cluster.simulation.schedule(Duration.ofSeconds(15), () -> dropInput(List.of()));

    assertThat(readUntilCaughtUp(openConsumers(List.of("numbered")))).containsOnly(2);
  }

  private void dropInput(List<Integer> nodeIds) {
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(message instanceof FeedMessages.Data && nodeIds.contains(receiver)));
  }

  private List<SimulatedNode> getWorkers() {
    return cluster.simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
        .toList();
  }

  @Test
  void consumerOpensAtItsCursorAlthoughTheJournalIsFullBeforeIt() {
    cluster = createSeparateNodes(1);
    Producer producer = deployAndOpenProducer(WIDE_PIPELINE);
    ConsumerOptions options = ConsumerOptions.of("numbered").withSubscription("reader");
    cluster.waitFor(cluster.client.openConsumer(options)).close();
    for (int index = 0; index < WIDE_EVENT_COUNT; index++) {
      cluster.waitFor(producer.send(List.of(7L, index + "x".repeat(4000))));
    }
    cluster.waitFor(cluster.client.getAdminClient().waitUntilDrained(ArchivedCluster.TIMEOUT));
    List<SinkConsumer> consumers = openConsumers(List.of("numbered"));
    assertThat(readUntilCaughtUp(consumers)).containsOnly(WIDE_EVENT_COUNT);
    Cursor cursor = consumers.getFirst().getCursor();
    createBackupDuringRecovery();

    cluster.nodes.setJournalSettings(JournalSettings.SMALL.withBudgetBytes(128 << 10));
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.restoreNodes();
    SinkConsumer restored =
        cluster.waitFor(cluster.client.openConsumer(options.withCursor(cursor)));

    assertThat(readUntilCaughtUp(List.of(restored))).containsOnly(0);
  }

  private static ArchivedCluster createSeparateNodes(int seed) {
    return new ArchivedCluster(
        seed,
        simulation -> new AssembledCluster(simulation, new ClusterLayout(3, 3, 3).createNodes()));
  }

  private Producer deployAndOpenProducer(String pipeline) {
    cluster.deployPipeline(pipeline);
    return cluster.waitFor(cluster.client.openProducer(ProducerOptions.of("payments", "0")));
  }

  /** The workers get no input after their restart, so they commit only up to their checkpoints. */
  private void createBackupDuringRecovery() {
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof FeedMessages.Data));
    getWorkers().forEach(SimulatedNode::restart);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.createBackup();
  }

  private List<SinkConsumer> openConsumers(List<String> sinks) {
    return sinks.stream()
        .map(sink -> cluster.waitFor(cluster.client.openConsumer(ConsumerOptions.of(sink))))
        .toList();
  }

  /** Returns the number of records that each consumer has read before it has caught up. */
  private int[] readUntilCaughtUp(List<SinkConsumer> consumers) {
    int[] recordCounts = new int[consumers.size()];
    cluster.simulation.runUntil(
        () -> {
          for (int index = 0; index < recordCounts.length; index++) {
            SinkConsumer consumer = consumers.get(index);
            SinkBatch batch = consumer.hasCaughtUp() ? null : HourlyTotalsJob.pollBatch(consumer);
            recordCounts[index] += batch == null ? 0 : batch.getRowCount();
          }
          return consumers.stream().allMatch(SinkConsumer::hasCaughtUp);
        },
        ArchivedCluster.TIMEOUT);
    return recordCounts;
  }
}
