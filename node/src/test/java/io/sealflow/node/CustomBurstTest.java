package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.store.budget.NodeBudget;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A custom component of mode ARRIVAL that emits many rows for each record of a chunk. */
class CustomBurstTest extends PoisonFixture {
  private static final int RECORD_COUNT = 300;
  private static final int OUTPUT_ROW_COUNT = RECORD_COUNT * PoisonJars.LARGE_BURST_ROW_COUNT;

  private final Batch records =
      Batch.of(
          RECORD_COUNT, Column.of(FieldType.INT64, LongStream.range(0, RECORD_COUNT).toArray()));

  CustomBurstTest() {
    pipelineTemplate =
        """
        pipeline: burst
        sources:
          events: {fields: {id: int64}, seal: [], producers: %d, session_timeout: never}
        components:
          subject:
            type: custom
            class: example.Subject
            parameters: {placement: %s}
            inputs: {events: events}
            outputs: {out: {id: int64, number: int64, release: int64}}
            %s
        sinks: [subject.out]
        """;
  }

  @Test
  void eachEngineCallEmitsABoundedPart() {
    startProducer(Placement.NONE, PoisonJars.LARGE_BURST_RELEASE);
    AtomicInteger emittedCount = new AtomicInteger();
    StageEngine.Context context =
        new StageEngine.Context(
            (_, rows) -> emittedCount.addAndGet(rows.rowCount()),
            getWorkers().getFirst().getContext().disk(),
            new NodeBudget(64 << 20));
    try (StageEngine engine =
        new PipelineCompiler()
            .compile(createBundle(Placement.NONE, PoisonJars.LARGE_BURST_RELEASE))
            .createEngine(0, 0, context)) {
      engine.acceptRows(0, records);
      assertThat(emittedCount.get()).isLessThan(OUTPUT_ROW_COUNT / 3);
      for (boolean isComplete = false; !isComplete; ) {
        int previousCount = emittedCount.get();
        isComplete = engine.continueFlush();
        assertThat(emittedCount.get() - previousCount).isLessThan(OUTPUT_ROW_COUNT / 3);
      }
    }
    assertThat(emittedCount).hasValue(OUTPUT_ROW_COUNT);
  }

  @Test
  void burstIsDeliveredWithoutSpillSpace() {
    startProducer(Placement.NONE, PoisonJars.LARGE_BURST_RELEASE);
    getWorkers().forEach(worker -> worker.getDisk().setCapacityBytes(400 << 20));
    simulation.runFor(Duration.ofSeconds(3));

    await(producer.sendBatch(records));
    await(admin.waitUntilDrained(Duration.ofMinutes(1)));

    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("subject.out")));
    AtomicInteger rowCount = new AtomicInteger();
    simulation.runUntil(
        () -> {
          SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
          return rowCount.addAndGet(batch == null ? 0 : batch.getRowCount()) >= OUTPUT_ROW_COUNT;
        },
        Duration.ofMinutes(1));
    assertThat(rowCount).hasValue(OUTPUT_ROW_COUNT);
  }
}
