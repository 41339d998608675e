package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A skip must not apply to an equal record whose output has been delivered. */
public class EqualRecordSkipTest extends PoisonFixture {
  private static final int STEP_RECORD_COUNT = 50_000;
  private static final String STEP_PIPELINE =
      """
      pipeline: poison
      sources:
        events: {fields: {hour: timestamp, index: int64, id: int64}, seal: [hour], producers: 1, session_timeout: never}
      components:
        subject:
          type: custom
          class: io.sealflow.node.EqualRecordSkipTest$SecondRecordFailure
          inputs: {events: events}
          outputs: {out: {id: int64}}
          order_by: [index]
          paths: [{from: events, to: out, label: OW, gate: [hour]}]
      sinks: [subject.out]
      """;

  private static final String PREFIX_PIPELINE =
      """
      pipeline: poison
      sources:
        events: {fields: {time: timestamp, key: int64, id: int64}, seal: [time], producers: 1, session_timeout: never}
      components:
        subject:
          type: custom
          class: io.sealflow.node.EqualRecordSkipTest$SecondRecordFailure
          inputs: {events: events}
          outputs: {out: {id: int64}}
          order_by: [time]
          release: prefix
          paths: [{from: events, to: out, label: OW, gate: [key]}]
      sinks: [subject.out]
      """;

  /** Emits each id, and fails on the second {@link #POISON_ID} of a run. */
  public static final class SecondRecordFailure implements Component {
    private InputField id;
    private Output out;
    private int poisonRecordCount;

    @Override
    public void configure(Configuration configuration) {
      id = configuration.getInput("events").getField("id");
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (row.getLong(id) == POISON_ID && ++poisonRecordCount == 2) {
        throw new OutOfMemoryError("Requested array size exceeds VM limit");
      }
      out.setLong(out.getField("id"), row.getLong(id)).emit();
    }
  }

  @Test
  void laggingReplicaProcessesTheEqualRecordsThatItsPeersHaveDelivered() {
    startProducer(Placement.NONE, 1);
    sendHour(0);
    getWorkers().getFirst().crash();
    simulation.runFor(Duration.ofSeconds(3));
    // Without a checkpoint of the last worker, the input stays retained for the first.
    getWorkers().getLast().getDisk().setSyncLatency(Duration.ofMillis(400), Duration.ofMillis(401));
    sendPoisonRecords(5);
    simulation.runFor(Duration.ofMillis(800));
    getWorkers().getLast().crash();
    REMAINING_FAILURES.set(1);
    sendPoisonRecords(1);
    simulation.runFor(Duration.ofSeconds(10));
    REMAINING_FAILURES.set(1);
    getWorkers().getFirst().restart();
    simulation.runFor(Duration.ofSeconds(20));

    skipRecord();
    getWorkers().getLast().getDisk().setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(2));
    getWorkers().getLast().restart();
    sendPoisonRecords(1);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id")).hasSize(15);
    assertThat(readColumn("errors", "code")).hasSize(2);
  }

  /** The replicas stop at different points, and one restarts on its way to the skip point. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void oneSkipAppliesToAllFailingEqualRecordsOfSeveralProducers(int seed) {
    producerCount = 3;
    deployPipeline(Placement.NONE, Integer.MAX_VALUE, seed, 1);
    getWorkers().forEach(SimulatedNode::crash);
    for (int index = 0; index < producerCount; index++) {
      producer = await(client.openProducer(ProducerOptions.of("events", String.valueOf(index))));
      for (int batch = 0; batch < 20; batch++) {
        BatchBuilder events = new BatchBuilder(producer.getSchema());
        simulation
            .getRandom()
            .longs(10_000, 1000, Long.MAX_VALUE)
            .forEach(id -> events.addRow(List.of(0L, id)));
        await(producer.sendBatch(events.build()));
      }
      sendPoisonRecords(2);
    }
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));

    await(admin.skipRecord(getFirstAlarmRecordId()));
    simulation.runFor(Duration.ofMillis(10L * seed));
    getWorkers().get(seed % 3).crash();
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(readColumn("errors", "code")).hasSize(6);
    getWorkers().get(seed % 3).restart();
    await(admin.waitUntilReplicated(Duration.ofMinutes(1)));

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id").size()).isEqualTo(600_000);
  }

  @Test
  void recordCannotBeSkippedAfterADeliveredEqualOneOfItsStep() {
    sendStep(STEP_RECORD_COUNT - 2);
    String recordId = getFirstAlarmRecordId();
    skipRecord();
    assertThat(getAlarms()).isEmpty();

    sendStep(1);

    assertThatThrownBy(() -> await(admin.skipRecord(recordId)))
        .hasMessageContaining("may have been delivered");
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getAlarms()).hasSize(3).noneMatch(alarm -> alarm.contains("skip-record"));
  }

  /** The record number of the failure is below, equal to or above that of the delivered record. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void sealedSkipKeepsAnEqualRecordOfAnEarlierStep(int failureIndex) {
    pipelineTemplate = PREFIX_PIPELINE;
    startProducer(Placement.SEAL, 1);
    sendPrefixStep(0, -1);
    simulation.runFor(Duration.ofSeconds(10));
    sendPrefixStep(1, 1);
    simulation.runFor(Duration.ofMillis(200));
    sendPrefixStep(2, failureIndex);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("skip-record"));
    skipRecord();

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id")).hasSize(8).containsOnlyOnce(POISON_ID);
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  /** The slow replica repeats the equal records after its only peer has stopped. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 20})
  void orderedReplicaPassesEqualRecordsWithoutARunningPeer(int pauseSeconds) {
    pipelineTemplate = PIPELINE.replace("type: custom", "type: custom\n    force_order: true");
    startProducer(Placement.NONE, 1);
    sendHour(0);
    getWorkers().getFirst().crash();
    simulation.runFor(Duration.ofSeconds(10));
    sendPoisonRecords(5);
    REMAINING_FAILURES.set(2);
    var _ = producer.send(List.of(HOUR, POISON_ID));
    simulation.runUntil(() -> REMAINING_FAILURES.get() <= 0, Duration.ofSeconds(10));
    getWorkers().getLast().crash();
    simulation.runFor(Duration.ofSeconds(pauseSeconds));
    getWorkers().getLast().restart();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getAlarms()).hasSize(2).allMatch(alarm -> alarm.contains("skip-record"));
    skipRecord();

    assertThat(readColumn("subject.out", "id")).hasSize(15);
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  /** Starts a simulation whose only step has equal records at {@code firstIndex} and at its end. */
  private void sendStep(long firstIndex) {
    pipelineTemplate = STEP_PIPELINE;
    startProducer(Placement.SEAL, 1);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    for (long index = 0; index < STEP_RECORD_COUNT; index++) {
      boolean isPoison = index == firstIndex || index == STEP_RECORD_COUNT - 1;
      events.addRow(List.of(0L, index, isPoison ? POISON_ID : 1000 + index));
    }
    await(producer.sendBatch(events.build()));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(20));
  }

  private void sendPrefixStep(int hour, int poisonIndex) {
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    for (long index = 0; index < 3; index++) {
      events.addRow(List.of(hour * HOUR + index, 0L, index == poisonIndex ? POISON_ID : index));
    }
    await(producer.sendBatch(events.build()));
    await(producer.seal((hour + 1) * HOUR));
  }

  private void sendPoisonRecords(int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      await(producer.send(List.of(HOUR, POISON_ID)));
      simulation.runFor(Duration.ofMillis(100));
    }
  }
}
