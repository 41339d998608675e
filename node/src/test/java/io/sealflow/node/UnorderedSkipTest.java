package io.sealflow.node;

import static io.sealflow.node.PoisonJars.ORDER_DEPENDENT_RELEASE;
import static io.sealflow.node.PoisonJars.STATE_DEPENDENT_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Skips in shards whose replicas take records in different orders. */
class UnorderedSkipTest extends PoisonFixture {
  static Stream<Arguments> getCases() {
    return Stream.of(Placement.FOLD, Placement.KEYED_FOLD, Placement.CONFLUENT)
        .flatMap(placement -> Stream.of(Arguments.of(placement, 0), Arguments.of(placement, 30)));
  }

  /** A checkpoint follows each record unless {@code delaySeconds} is 0. */
  @ParameterizedTest
  @MethodSource("getCases")
  void eachDecisionSkipsOneOfSeveralEqualRecords(Placement placement, int delaySeconds) {
    startProducer(placement, STATE_DEPENDENT_RELEASE);
    sendIds(delaySeconds, 2, 2, 2, 2);
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(10));
    getWorkers().getFirst().crash();
    skipRecord();
    simulation.runFor(Duration.ofSeconds(20));
    skipRecord();
    getWorkers().forEach(SimulatedNode::restart);

    assertCounts(placement, 2, 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"FOLD", "CONFLUENT"})
  void restoredReplicaDoesNotApplyADecisionAgain(Placement placement) {
    startProducer(placement, STATE_DEPENDENT_RELEASE);
    sendIds(10, 2, 2, 2);
    skipRecord();
    sendIds(30, 3);
    getWorkers().forEach(SimulatedNode::restart);
    sendIds(1, 2);
    await(producer.seal(HOUR));

    assertCounts(placement, 4, 1);
  }

  @Test
  void skipDoesNotApplyToADeliveredEqualRecordAfterTheCheckpoint() {
    startProducer(Placement.CONFLUENT, ORDER_DEPENDENT_RELEASE);
    sendIds(10, 0);
    // The first of these records may begin a checkpoint.
    for (long id : List.of(4L, 6L, 8L, 2L, 3L, 2L)) {
      await(producer.send(List.of(0L, id)));
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(Duration.ofSeconds(20));
    skipRecord();

    assertCounts(Placement.CONFLUENT, 6, 1);
  }

  /** The replay fails at the delivered record, which takes the first skip from the second one. */
  @Test
  void secondSkipIsRefusedIfTheFirstHasMovedToADeliveredRecord() {
    startProducer(Placement.CONFLUENT, 1);
    sendIds(10, 0);
    for (long id : List.of(4L, 6L, 8L, POISON_ID)) {
      await(producer.send(List.of(0L, id)));
      simulation.runFor(Duration.ofMillis(300));
    }
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    sendIds(20, POISON_ID);
    String recordId = getFirstAlarmRecordId();
    await(admin.skipRecord(recordId));
    simulation.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> await(admin.skipRecord(recordId)))
        .hasMessageContaining("may have been delivered");
    assertThat(readColumn("subject.out", "number")).hasSize(5);
    assertThat(readColumn("errors", "code")).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"FOLD", "KEYED_FOLD", "CONFLUENT"})
  void skipAppliesToTheFailingOneOfEqualRecordsInABatch(Placement placement) {
    sendOrderDependentBatch(placement, 2, 2, 3, 2);
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));
    skipRecord();

    assertCounts(placement, 3, 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"FOLD", "KEYED_FOLD", "CONFLUENT"})
  void eachFailureInABatchNeedsOneSkip(Placement placement) {
    sendOrderDependentBatch(placement, 2, 4, 2, 3, 2, 4, 2);
    for (int count = 0; count < 3; count++) {
      skipRecord();
      simulation.runFor(Duration.ofSeconds(20));
    }

    assertCounts(placement, 4, 3);
  }

  /** The absent worker copies a checkpoint, and must then replace one that had stopped. */
  @ParameterizedTest
  @EnumSource(names = {"FOLD", "CONFLUENT"})
  void replicaThatHasNotStoppedSkipsOneEqualRecord(Placement placement) {
    sendOrderDependentBatch(placement, 2, 3, 2);
    getWorkers().getFirst().crash();
    simulation.runFor(Duration.ofSeconds(10));
    skipRecord();
    getWorkers().getFirst().restart();
    simulation.runFor(Duration.ofSeconds(10));
    getWorkers().getLast().restart();

    assertCounts(placement, 2, 1);
  }

  /** The link is so slow that the replay after the skip outlasts the checkpoint interval. */
  @ParameterizedTest
  @EnumSource(names = {"FOLD", "KEYED_FOLD"})
  void uncountedSkipMovesToTheFailingRecordAfterASlowReplay(Placement placement) {
    stopAtUncountedFailureWithSlowLinks(placement);

    skipRecord();
    simulation.runFor(Duration.ofSeconds(90));

    assertCounts(placement, 600_001, 1);
  }

  /** 300 MiB suffice for a checkpoint, but are less than the reserve that spill files leave. */
  @ParameterizedTest
  @EnumSource(names = {"FOLD", "KEYED_FOLD"})
  void uncountedSkipMovesToTheFailingRecordWithoutSpillSpace(Placement placement) {
    stopAtUncountedFailureWithSlowLinks(placement);

    await(admin.skipRecord(getFirstAlarmRecordId()));
    // The replay passes the first record before the shortage pauses it.
    simulation.runFor(Duration.ofSeconds(3));
    getWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(300 << 20));
    simulation.runFor(Duration.ofSeconds(30));
    getWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(1L << 40));
    simulation.runFor(Duration.ofSeconds(60));

    assertCounts(placement, 600_001, 1);
  }

  /** The first and the last of 600,002 records are equal, and only the last one fails. */
  private void stopAtUncountedFailureWithSlowLinks(Placement placement) {
    startProducer(placement, ORDER_DEPENDENT_RELEASE);
    getWorkers().forEach(SimulatedNode::crash);
    sendIds(0, 2);
    for (int batch = 0; batch < 60; batch++) {
      BatchBuilder events = new BatchBuilder(producer.getSchema());
      simulation
          .getRandom()
          .longs(10_000, 0, 500)
          .forEach(id -> events.addRow(List.of(0L, 2 * id + 1)));
      await(producer.sendBatch(events.build()));
    }
    sendIds(0, 2);
    await(producer.seal(HOUR));
    getWorkers().forEach(this::runUntilUncountedFailure);
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));
    for (SimulatedNode worker : getWorkers()) {
      nodes.forEach(
          sender ->
              simulation.getNetwork().setBandwidth(sender.id(), worker.getSpec().id(), 100_000));
    }
  }

  /** Leaves the files of a worker that has exited because a callback could not be aborted. */
  private void runUntilUncountedFailure(SimulatedNode worker) {
    worker.restart();
    simulation.runUntil(
        () ->
            worker.getDisk().getFileSizes().keySet().stream()
                .anyMatch(name -> name.endsWith("replica-failures")),
        Duration.ofSeconds(30));
    worker.crash();
  }

  private void sendOrderDependentBatch(Placement placement, long... ids) {
    startProducer(placement, ORDER_DEPENDENT_RELEASE);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.of(ids).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(20));
  }

  @Test
  void orderedStageIdentifiesAConfluentWriteByItsState() {
    startProducer(Placement.ORDERED_CONFLUENT, STATE_DEPENDENT_RELEASE);
    sendIds(1, 2, 2, 2, 2, 3, 2);
    skipRecord();

    assertThat(readColumn("subject.out", "id")).containsExactly(2L, 2L, 3L, 2L);
  }

  @Test
  void deliveredRecordThatFailsAfterARestartCannotBeSkipped() {
    String recordId = findPoisonRecordId();
    deliverRecordAndRestart(SimulatedNode::crash);

    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("has processed it before"));
    assertSkipIsRefused(recordId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliveredRecordThatFailsAfterAPowerLossCannotBeSkipped(boolean hasTornWrites) {
    String recordId = findPoisonRecordId();
    deliverRecordAndRestart(
        hasTornWrites ? SimulatedNode::losePower : SimulatedNode::loseUnsyncedData);

    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("has processed it before"));
    assertSkipIsRefused(recordId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void stalledDiskOfOneWorkerDoesNotHoldOutput(int workerIndex) {
    startProducer(Placement.NONE, 1);
    sendIds(10, 1);
    getWorkers()
        .get(workerIndex)
        .getDisk()
        .setSyncLatency(Duration.ofMinutes(10), Duration.ofMinutes(11));
    sendIds(1, 2, 3, 4);

    assertThat(readColumn("subject.out", "id")).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
    assertThat(getAlarms()).isEmpty();
  }

  /** The output during one sync exceeds the credit of the log. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void backlogIsDeliveredOnceWithSlowSyncsAndPowerLosses(long seed) {
    producerCount = 3;
    deployPipeline(Placement.NONE, 0, seed, 1);
    getWorkers().forEach(SimulatedNode::crash);
    long idCount = 0;
    for (int index = 0; index < producerCount; index++) {
      producer = await(client.openProducer(ProducerOptions.of("events", String.valueOf(index))));
      for (int batch = 0; batch < 20; batch++, idCount += 10_000) {
        BatchBuilder events = new BatchBuilder(producer.getSchema());
        LongStream.range(idCount, idCount + 10_000).forEach(id -> events.addRow(List.of(0L, id)));
        await(producer.sendBatch(events.build()));
      }
    }
    for (SimulatedNode worker : getWorkers()) {
      worker.getDisk().setSyncLatency(Duration.ofMillis(100), Duration.ofMillis(400 * seed));
      worker.restart();
    }
    for (SimulatedNode worker : getWorkers()) {
      simulation.runFor(Duration.ofMillis(300 * seed));
      worker.losePower();
      worker.restart();
    }
    getWorkers().get((int) (seed % 3)).crash();
    simulation.runFor(Duration.ofSeconds(60));

    assertThat(getAlarms()).noneMatch(alarm -> alarm.contains("stopped"));
    assertThat(
            readColumn("subject.out", "id").stream().mapToLong(id -> (Long) id).sorted().toArray())
        .isEqualTo(LongStream.range(0, idCount).toArray());
  }

  /** Runs a separate simulation, because only the alarm of a first attempt contains the id. */
  private String findPoisonRecordId() {
    startProducer(Placement.NONE, 1);
    sendHour(0);
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    await(producer.send(List.of(HOUR, POISON_ID)));
    simulation.runFor(Duration.ofSeconds(30));
    String recordId = getFirstAlarmRecordId();
    // The id is valid: this simulation has not delivered the record, and accepts the skip.
    await(admin.skipRecord(recordId));
    return recordId;
  }

  private void assertSkipIsRefused(String recordId) {
    List<String> alarms = getAlarms();
    assertThatThrownBy(() -> await(admin.skipRecord(recordId)))
        .hasMessageContaining("may have been delivered")
        .hasMessageContaining(recordId);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).containsAll(alarms);
    assertThat(readColumn("errors", "code")).isEmpty();
  }

  private void deliverRecordAndRestart(Consumer<SimulatedNode> fault) {
    startProducer(Placement.NONE, 1);
    sendHour(0);
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("subject.out")));
    // No checkpoint can be installed before the restart.
    getWorkers()
        .forEach(
            worker ->
                worker.getDisk().setSyncLatency(Duration.ofMillis(400), Duration.ofMillis(401)));
    await(producer.send(List.of(HOUR, POISON_ID)));
    simulation.runUntil(
        () ->
            HourlyTotalsJob.pollBatch(consumer) instanceof SinkBatch batch
                && batch.getColumn("id").values()[0] == POISON_ID,
        Duration.ofSeconds(10));
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    getWorkers().forEach(fault);
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
  }

  private void sendIds(int delaySeconds, long... ids) {
    for (long id : ids) {
      await(producer.send(List.of(0L, id)));
      simulation.runFor(Duration.ofSeconds(delaySeconds));
    }
  }

  private void assertCounts(Placement placement, long recordCount, int errorCount) {
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getAlarms()).isEmpty();
    await(admin.waitUntilReplicated(Duration.ofMinutes(1)));
    assertThat(readColumn("subject.out", "number"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(placement == Placement.CONFLUENT ? 1 : recordCount, recordCount)
                .boxed()
                .toList());
    assertThat(readColumn("errors", "code")).hasSize(errorCount);
  }
}
