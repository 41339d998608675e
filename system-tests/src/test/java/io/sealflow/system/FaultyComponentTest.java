package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.Producer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyComponentTest {
  private static final String PIPELINE =
      """
      pipeline: faulty
      sources:
        events: {fields: {key: int64, time: timestamp}, seal: [time], producers: 1}
      components:
        scorer:
          type: custom
          class: %s
          inputs: {events: events}
          outputs: {scores: {key: int64, score: int64}}
          order_by: [time]
          release: prefix
          paths: [{from: events, to: scores, label: OW, gate: [key], preserves: [key]}]
      sinks: [scorer.scores]
      """
          .formatted(Scorer.class.getName());

  /** Has a different fault for each of the keys 1 to 5. */
  public static final class Scorer implements Component {
    private InputField key;
    private Output scores;

    @Override
    public void configure(Configuration configuration) {
      key = configuration.getInput("events").getField("key");
      scores = configuration.getOutput("scores");
    }

    @Override
    public void onRecord(Row row, State state) {
      scores.setLong(scores.getField("score"), 7);
      switch ((int) row.getLong(key)) {
        case 1 -> throw new IllegalStateException("process " + ProcessHandle.current().pid());
        case 2 -> scores.setLong(scores.getField("key"), 99);
        case 3 -> throw new AssertionError("process " + ProcessHandle.current().pid());
        case 4 -> scores.setLong(scores.getField("score"), ProcessHandle.current().pid());
        case 5 -> onRecord(row, state);
        default -> {}
      }
      scores.emit();
    }
  }

  @TempDir Path directory;

  @Test
  void stackOverflowStopsTheShard() throws InterruptedException {
    try (var pipeline = new DeployedPipeline(directory, PIPELINE)) {
      Producer producer = pipeline.openProducers("events", 1).getFirst();
      producer.send(List.of(5, 0));
      producer.seal(1).join();

      assertThatThrownBy(pipeline::waitUntilDrained)
          .hasMessageContaining("component 'scorer' overflowed the stack");
    }
  }

  @Test
  void turnsFailuresIntoErrorRecordsAndNondeterminismIntoAnAlarm() throws InterruptedException {
    try (var pipeline = new DeployedPipeline(directory, PIPELINE);
        SinkRecords scores = pipeline.openSink("scorer.scores")) {
      Producer producer = pipeline.openProducers("events", 1).getFirst();
      for (int key = 0; key <= 3; key++) {
        producer.send(List.of(key, 0));
      }
      producer.seal(1).join();
      assertThat(pipeline.readDrained("errors"))
          .hasSize(3)
          .allMatch(error -> error.contains("scorer"));

      producer.send(List.of(4, 1));
      producer.seal(2).join();
      assertThatThrownBy(pipeline::waitUntilDrained).hasMessageContaining("scorer");
      scores.readAtLeast(1);
      assertThat(scores.readFor(Duration.ofSeconds(1))).containsExactly(List.of(0L, 7L));
    }
  }
}
