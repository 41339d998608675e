package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new component's first window must follow all earlier events and timers. */
class FirstWindowTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String PIPELINE =
      """
      pipeline: releases
      sinks: [releases]
      sources:
        holds: {fields: {card: int64, time: timestamp}, seal: [time], session_timeout: never}
        reversals: {fields: {card: int64, time: timestamp}, seal: [card, time], session_timeout: never}
      components:
        expiry:
          type: custom
          class: %s
          order_by: [time]
          release: prefix
          inputs: {events: holds}
          outputs: {expirations: {card: int64, time: timestamp}}
          paths: [{from: events, to: expirations, label: OW, gate: [card], preserves: [card, time]}]
        releases: {type: union, inputs: [expiry.expirations, reversals]}
      """
          .formatted(Expiry.class.getName());
  private static final String TOTALS =
      """
        hourly: {type: map, input: %s, add: {hour: "window(time, '1h')"}}
        totals: {type: aggregate, input: hourly, by: [hour], compute: {total: count(*)}}
      """;

  /** Emits a record two hours after the last one of its key. */
  public static final class Expiry implements Component {
    private InputField time;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      time = configuration.getInput("events").getField("time");
      output = configuration.getOutput("expirations");
      configuration.enableTimers();
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setTimer(row.getLong(time) + Duration.ofHours(2).toMillis());
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      output.emit();
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SealflowClient client =
      AssembledCluster.startCompact(simulation).connect(simulation.addClient());
  private final ReplacementClient replacements = new ReplacementClient(client);
  private final Bundle activeBundle = Bundles.create(PIPELINE, Map.of());
  private Producer producer;

  @BeforeEach
  void deployPipeline() {
    waitFor(
        client
            .getAdminClient()
            .deploy(activeBundle, new PipelineCompiler().compile(activeBundle).getTopology()));
    producer = waitFor(client.openProducer(ProducerOptions.of("holds", "0")));
    waitUntilProcessed(producer.send(List.of(1L, client.getLoop().getWallClockMillis())));
  }

  @Test
  void windowsBehindTheTimersOfAnEndedSourceNeedAcceptance() {
    assertThat(checkTotals("releases").refusals()).isEmpty();

    waitUntilProcessed(producer.sealAll());

    assertThat(checkTotals("holds").refusals()).isEmpty();
    assertThat(checkTotals("releases").refusals())
        .singleElement()
        .asString()
        .contains("timers", "expiry", "--accept totals");
    waitFor(replacements.replace(checkTotals("releases", "totals").change(), TIMEOUT));
  }

  @Test
  void sourceThatEndsAfterTheCheckCancelsTheSwitch() {
    CheckedChange checked = checkTotals("releases");

    waitUntilProcessed(producer.sealAll());

    assertCancelled(checked, "holds");
    waitFor(replacements.replace(checkTotals("holds").change(), TIMEOUT));
  }

  @Test
  void futureEventAfterTheCheckCancelsTheSwitch() {
    CheckedChange checked = checkTotals("holds");

    waitUntilProcessed(producer.send(List.of(1L, 4_000_000_000_000L)));

    assertCancelled(checked, "holds");
    waitFor(replacements.replace(checkTotals("reversals").change(), TIMEOUT));
  }

  @Test
  void futureEventBesideAnEndedKeyCancelsTheSwitch() {
    Producer reversals = waitFor(client.openProducer(ProducerOptions.of("reversals", "0")));
    waitUntilProcessed(
        reversals.seal(List.of(KeyRange.of(SealKey.ofValues(List.of(9L)))), SealMap.CLOSED));
    CheckedChange checked = checkTotals("reversals");

    waitUntilProcessed(reversals.send(List.of(1L, 4_000_000_000_000L)));

    assertCancelled(checked, "reversals");
  }

  private void assertCancelled(CheckedChange checked, String source) {
    assertThatThrownBy(() -> waitFor(replacements.replace(checked.change(), TIMEOUT)))
        .hasMessageContainingAll(source, "since the change was checked");
  }

  private CheckedChange checkTotals(String input, String... accepted) {
    String text = PIPELINE.replace("[releases]", "[releases, totals]") + TOTALS.formatted(input);
    return CheckedChange.check(
        waitFor(replacements.getStatus()),
        activeBundle,
        Bundles.create(text, Map.of()),
        new CheckedChange.Overrides(Set.of(accepted), Set.of()));
  }

  private void waitUntilProcessed(CompletableFuture<?> request) {
    waitFor(request);
    simulation.runFor(Duration.ofSeconds(3));
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
