package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Skips within a step of mode ARRIVAL whose output exceeds the credit of its log. */
class BurstSkipTest extends PoisonFixture {
  private static final int RECORD_COUNT = 80_000;

  BurstSkipTest() {
    pipelineTemplate =
        """
        pipeline: burst
        sources:
          events:
            fields: {time: timestamp, id: int64}
            derived: {hour: "window(time, '1h')"}
            seal: [hour]
            producers: %d
            session_timeout: never
          queries: {fields: {hour: timestamp, id: int64}}
        components:
          subject:
            type: custom
            class: example.Subject
            parameters: {placement: %s}
            inputs: {events: events, queries: queries}
            outputs: {out: {id: int64, number: int64, release: int64}}
            order_by: [id]
            paths:
              - {from: events, to: out, label: OW, gate: [hour]}
              - {from: queries, to: out, label: OR, gate: [hour]}
        sinks: [subject.out]
        """;
  }

  @Test
  void deliveredRecordCannotBeSkippedAfterACrash() {
    sendBurst(POISON_ID, 0);
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("subject.out")));
    // A step that waits for the commit of its first output is still running at the crash.
    getWorkers()
        .forEach(
            worker ->
                worker.getDisk().setSyncLatency(Duration.ofMillis(400), Duration.ofMillis(401)));
    var _ = producer.seal(HOUR);
    simulation.runUntil(() -> HourlyTotalsJob.pollBatch(consumer) != null, Duration.ofSeconds(10));
    REMAINING_FAILURES.set(Integer.MAX_VALUE);
    getWorkers().forEach(SimulatedNode::crash);
    getWorkers().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(getAlarms())
        .hasSize(3)
        .filteredOn(alarm -> alarm.contains("has processed it before"))
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void lastRecordCanBeSkipped() {
    sendBurst(POISON_ID + 1 - RECORD_COUNT, Integer.MAX_VALUE);
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(20));
    skipRecord();

    await(admin.waitUntilDrained(Duration.ofMinutes(1)));
    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  private void sendBurst(long firstId, int failureCount) {
    startProducer(Placement.SEAL, PoisonJars.BURST_RELEASE);
    REMAINING_FAILURES.set(failureCount);
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.range(firstId, firstId + RECORD_COUNT).forEach(id -> events.addRow(List.of(0L, id)));
    await(producer.sendBatch(events.build()));
  }
}
