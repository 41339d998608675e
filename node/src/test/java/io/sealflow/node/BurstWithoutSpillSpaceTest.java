package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.arrival.ArrivalMessages.OrderReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestReply;
import io.sealflow.worker.progress.ProgressMessages;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BurstWithoutSpillSpaceTest extends PoisonFixture {
  private static final long ROW_COUNT = 900;
  private static final long PAIR_COUNT = ROW_COUNT * ROW_COUNT;
  private static final String JOIN_PIPELINE =
      """
      pipeline: pairs
      sources:
        payments: {fields: {key: int64, payment: int64}, seal: [key], session_timeout: never}
        rules: {fields: {key: int64, rule: int64}, seal: [key], session_timeout: never}
      components:
        pairs: {type: join, inputs: {left: payments, right: rules}, on: [key]}
        totals: {type: aggregate, input: pairs, by: [key], compute: {total: sum(payment * rule)}}
      sinks: [totals]
      """;

  /**
   * The only standby takes the sides of the burst in the opposite order, and never learns the
   * writer's.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyWaitsForDiskSpaceInsteadOfHoldingTheBurst(boolean hasStandbySpillSpace) {
    List<Producer> producers = startCluster(288 << 20);
    List<SimulatedNode> workers = getWorkers();
    workers
        .subList(0, hasStandbySpillSpace ? 1 : 3)
        .forEach(worker -> worker.getDisk().setCapacityBytes(400 << 20));
    // A stream confirms the rows that the standby has in its heap.
    Map<Long, Integer> rowCountsByStream = new HashMap<>();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Confirmation rows) {
                rowCountsByStream.merge(
                    rows.streamId(), rows.hashes().length / Long.BYTES, Integer::sum);
              }
              return !(message instanceof OrderReply);
            });
    simulation.runFor(Duration.ofSeconds(3));

    workers.subList(1, 3).forEach(SimulatedNode::crash);
    producers.forEach(this::sendRows);
    workers.getLast().restart();
    simulation.runFor(Duration.ofSeconds(hasStandbySpillSpace ? 50 : 15));

    assertThat(rowCountsByStream.values()).allMatch(count -> count < PAIR_COUNT / 2);
    assertThat(getAlarms()).anyMatch(alarm -> alarm.contains("waits for disk space: a burst"));

    enlargeDisksAndAssertTotal(producers);
  }

  /** A standby that has already read in another order starts again from its checkpoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyRepeatsTheWritersOrderOnFullDisks(boolean startsInOtherOrder) {
    List<Producer> producers = startCluster(288 << 20);
    List<SimulatedNode> workers = getWorkers();
    workers.forEach(worker -> worker.getDisk().setCapacityBytes(400 << 20));
    simulation.runFor(Duration.ofSeconds(3));
    workers.subList(1, 3).forEach(SimulatedNode::crash);
    producers.forEach(this::sendRows);

    simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(startsInOtherOrder && message instanceof OrderReply));
    workers.getLast().restart();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().setFilter((_, _, _) -> true);

    assertTotal(producers);
  }

  /**
   * An expected failure: the only standby has a checkpoint with the side that the writer has read
   * last. See journal/bug-opposite-join-order.md.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownBugCheckpointInOppositeOrderWaitsForDiskSpace(boolean hasOppositeOrder) {
    List<Producer> producers = startCluster(288 << 20);
    List<SimulatedNode> workers = getWorkers();
    workers.forEach(worker -> worker.getDisk().setCapacityBytes(400 << 20));
    simulation.runFor(Duration.ofSeconds(3));
    workers.get(1).crash();
    simulation.runFor(Duration.ofSeconds(5));
    await(producers.getFirst().send(List.of(1L, 0L)));
    int standbyId = workers.getLast().getAddress();
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(hasOppositeOrder && receiver == standbyId && revealsFirstSide(message)));
    for (Producer producer : producers) {
      sendRows(producer);
      simulation.runFor(Duration.ofSeconds(15));
    }

    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.runFor(Duration.ofSeconds(50));

    assertThat(getAlarms().stream().anyMatch(alarm -> alarm.contains("disk space: a burst")))
        .isEqualTo(hasOppositeOrder);
    enlargeDisksAndAssertTotal(producers);
  }

  /**
   * The first side's burst is the only source entry at offset 1. A peer's checkpoint has it too.
   */
  private static boolean revealsFirstSide(Message message) {
    return message instanceof ManifestReply
        || message.getClass().getEnclosingClass() == ProgressMessages.class
        || (message instanceof Data data
            && data.chunk().batch().length > 0
            && data.chunk().ranges().stream().anyMatch(range -> range.toOffset() > 1));
  }

  @Test
  void shardThatStopsAtAFullDiskRestartsWhenSpaceIsFreed() {
    List<Producer> producers = startCluster(0);
    getWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(60 << 20));
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof Confirmation));

    producers.forEach(this::sendRows);
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(getAlarms()).filteredOn(alarm -> alarm.contains("enlarge the disk")).hasSize(3);
    enlargeDisksAndAssertTotal(producers);
  }

  private void enlargeDisksAndAssertTotal(List<Producer> producers) {
    getWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(4L << 30));
    assertTotal(producers);
  }

  private void assertTotal(List<Producer> producers) {
    producers.forEach(each -> await(each.seal(Long.MAX_VALUE)));
    simulation.runFor(Duration.ofSeconds(30));
    long idSum = ROW_COUNT * (ROW_COUNT + 1) / 2;
    assertThat(readColumn("totals", "total")).containsExactly(idSum * idSum);
    assertThat(getAlarms()).noneMatch(alarm -> alarm.contains("disk space"));
  }

  private List<Producer> startCluster(long diskReserveBytes) {
    simulation = new Simulation(1);
    cluster =
        new AssembledCluster(
            simulation,
            nodes,
            new WorkerSettings(16 << 20, Duration.ofSeconds(2), 1 << 20, 1 << 15, diskReserveBytes),
            JournalSettings.SMALL.withBudgetBytes(1L << 30));
    client = cluster.connect(simulation.addClient());
    admin = client.getAdminClient();
    Bundle bundle = Bundles.create(JOIN_PIPELINE, Map.of());
    await(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    return Stream.of("rules", "payments")
        .map(source -> await(client.openProducer(ProducerOptions.of(source, "0"))))
        .toList();
  }

  private void sendRows(Producer target) {
    BatchBuilder rows = new BatchBuilder(target.getSchema());
    for (long id = 1; id <= ROW_COUNT; id++) {
      rows.addRow(List.of(0L, id));
    }
    await(target.sendBatch(rows.build()));
    simulation.runFor(Duration.ofMillis(30));
  }
}
