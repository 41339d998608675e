package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkTable;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.gateway.format.LookupText;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A timestamp key that is written as in its event finds the record or is refused. */
class LookupKeyUnitTest {
  private static final String PIPELINE =
      """
      pipeline: births
      sources:
        people:
          fields: {born: {type: timestamp, unit: %s, precision: %s, time_zone: Europe/Paris}}
      sinks: [{stream: people, key: [born]}]
      """;

  private final Simulation simulation = new Simulation(1);
  private final SealflowClient client =
      new AssembledCluster(simulation, ClusterLayout.DEFAULT.createNodes())
          .connect(simulation.addClient());

  @ParameterizedTest
  @CsvSource({
    "s,  ms, 1767225600,      2026-01-01T00:00:00Z",
    "s,  us, 473385600,       1985-01-01T00:00:00Z",
    "us, ms, 473385600000000, 1985-01-01T00:00:00Z"
  })
  void numberInTheUnitOfTheSourceIsRefused(
      String unit, String precision, long number, Instant time) {
    SinkTable table = createTable(unit, precision, number);

    assertThatThrownBy(() -> isPresent(table, number)).hasMessageContaining("epoch milliseconds");
    assertThatThrownBy(() -> isTextPresent(table, "" + number))
        .hasMessageContaining("milliseconds");
    assertThatThrownBy(() -> isTextPresent(table, "1985-01-01T01:00:00"))
        .hasMessageContaining("no offset");
    assertThat(isPresent(table, time)).isTrue();
    assertThat(isTextPresent(table, time.toString())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"s, 1767225600, 1767225600000", "ms, 1000, 1000"})
  void unambiguousMillisecondsFindTheRecord(String unit, long number, long millis) {
    SinkTable table = createTable(unit, "us", number);

    assertThat(isPresent(table, millis)).isTrue();
    assertThat(isTextPresent(table, "" + millis)).isTrue();
  }

  private SinkTable createTable(String unit, String precision, long number) {
    String text = PIPELINE.formatted(unit, precision);
    Bundle bundle =
        Bundles.create(
            new PipelineFiles("pipeline.yaml", text, Map.of(), RuleVersion.CURRENT),
            List.of(),
            Map.of());
    AdminClient admin = client.getAdminClient();
    waitFor(admin.waitUntilReady(Duration.ofMinutes(1)));
    waitFor(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("people", "0")));
    waitFor(producer.send(List.of(number)));
    waitFor(admin.waitUntilDrained(Duration.ofMinutes(1)));
    simulation.runFor(Duration.ofSeconds(1));
    return waitFor(client.openTable("people"));
  }

  private boolean isTextPresent(SinkTable table, String text) {
    return isPresent(table, LookupText.parseKey(table.getKeySchema(), List.of(text)).getFirst());
  }

  private boolean isPresent(SinkTable table, Object key) {
    return waitFor(table.lookUpKey(key)).isPresent();
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, Duration.ofMinutes(2));
  }
}
