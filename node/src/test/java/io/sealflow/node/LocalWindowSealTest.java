package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalWindowSealTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {event_time: timestamp}
          derived: {day: "%s"}
          seal: [day]
      components:
        counts: {type: aggregate, input: events, by: [day], compute: {event_count: count(*)}}
      sinks: [counts]
      """;

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "window(event_time, '1d', 'America/New_York')",
        "window(event_time - 18000000, '1d') + 18000000",
        "window(event_time - 18000000, '1d')"
      })
  void sealIsRoundedDownToTheStartOfItsWindow(String window) {
    SealflowClient client = cluster.connect(simulation.addClient());
    Bundle bundle = Bundles.create(PIPELINE.formatted(window), Map.of());
    waitFor(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    Instant start = Instant.parse("2020-01-15T05:00:00Z");

    waitFor(producer.seal(Instant.parse("2020-01-15T20:00:00Z").toEpochMilli()));

    CompletableFuture<?> outcome = producer.send(List.of(start));
    waitFor(outcome);
    assertThat(outcome).isCompleted();
    assertThatThrownBy(() -> waitFor(producer.send(List.of(start.minusMillis(1)))))
        .hasMessageContaining("WINDOW_SEALED");
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, Duration.ofSeconds(90));
  }
}
