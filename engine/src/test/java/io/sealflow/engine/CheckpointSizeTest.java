package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CheckpointSizeTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [hour]
      components:
        totals: {type: aggregate, input: events, by: [key, hour], compute: {total: sum(value)}}
      sinks: [totals]
      """;
  private static final int KEY_COUNT = 5000;

  @Test
  void rowsThatFoldIntoFewPartitionsAreStoredAsThose() throws IOException {
    CompiledPipeline pipeline =
        new PipelineCompiler().compile(Bundles.create(PIPELINE, Map.of("shards", "1")));
    Random random = new Random(1);
    long expectedTotal = 0;
    try (MonitoredEngine engine = new MonitoredEngine(pipeline, Long.MAX_VALUE)) {
      for (int batch = 0; batch < 200; batch++) {
        BatchBuilder events = new BatchBuilder(pipeline.getTopology().sources().get(0).schema());
        for (int row = 0; row < 1000; row++) {
          long value = random.nextInt(10_000);
          expectedTotal += value;
          events.addRow(List.of(0L, (long) random.nextInt(KEY_COUNT), value));
        }
        engine.applyEvents(events.build());
      }

      assertThat(engine.measureCheckpointBytes()).isLessThan(10 * KEY_COUNT);

      engine.restart();
      engine.applySeal(SealMap.FULL);
      assertThat(engine.outputRows.stream().mapToLong(row -> (long) row.getLast()).sum())
          .isEqualTo(expectedTotal);
    }
  }
}
