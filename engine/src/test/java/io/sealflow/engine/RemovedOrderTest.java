package io.sealflow.engine;

import static io.sealflow.engine.ChangedLogicTest.finishAndRead;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Stage;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement changes the placement of a threshold from {@code order} to {@code none}. */
class RemovedOrderTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void thresholdKeepsItsStateAndItsShardCount(int shardCount) throws IOException {
    String text =
        """
        components:
          pairs: {type: threshold, input: events, by: [key], when: count(*) >= 2}
          alerts: {type: threshold, input: events, by: [key], when: count(*) >= 3, force_order: %s}
        sinks: [pairs, alerts]
        """;
    var options = Map.of("shards.pairs", "2", "shards.alerts", String.valueOf(shardCount));
    PipelineFixture test = new PipelineFixture(text.formatted(true), options, Long.MAX_VALUE);
    test.append("events", 0, 1, 0, 0, 1, 0, 0, 1, 0, 0, 2, 0, 0, 2, 0, 0, 3, 0);
    test.applyChange(Bundles.create(PipelineFixture.getText(text.formatted(false)), options));
    test.append("events", 0, 1, 0, 0, 2, 0, 0, 3, 0);

    assertThat(test.getStage("alerts").mode()).isEqualTo(Stage.Mode.ARRIVAL);
    assertThat(test.getStage("alerts").shardCount()).isEqualTo(shardCount);
    assertThat(test.getStage("pairs").shardCount()).isEqualTo(2);
    assertThat(finishAndRead(test, "alerts")).containsExactlyInAnyOrder(createRow(1), createRow(2));
    assertThat(test.drainAndRead("pairs")).hasSize(3);
  }

  @Test
  void upgradeOfTheSameFileIsNotRefused() {
    String text =
        PipelineFixture.getText(
            """
            components:
              amounts: {type: map, input: events, add: {amount: 'greatest(value, 0)', ratio: value * 0.5}}
              unique: {type: deduplicate, input: amounts, by: [time, hour]}
              alerts: {type: threshold, input: unique, by: [key], when: sum(amount) >= 100}
            sinks: [alerts]
            """);
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.V1);

    assertThat(test.getStage("alerts").mode()).isEqualTo(Stage.Mode.ORDER);
    assertThat(test.analyzeChange(Bundles.create(text, Map.of())).getRefusals()).isEmpty();
  }

  @Test
  void rowsStoredUpstreamUnderOtherDefinitionsNeedTheOrder() throws IOException {
    String text =
        """
        components:
          amounts: {type: map, input: events, add: {amount: 'greatest(value, %d)'}}
          unique: {type: deduplicate, input: amounts, by: [time, hour]}
          alerts: {type: threshold, input: unique, by: [key], when: sum(amount - 50) >= 100, force_order: %s}
        sinks: [alerts]
        """;
    var confluent = Bundles.create(PipelineFixture.getText(text.formatted(50, false)), Map.of());
    PipelineFixture test = new PipelineFixture(text.formatted(0, false));
    // The terms 120 and -50 reach 100 in only one order.
    test.append("events", 0, 1, 170, 1, 1, 0);

    assertThat(test.analyzeChange(confluent).getRefusals())
        .singleElement()
        .asString()
        .startsWith("alerts: it loses its order");
    test.applyChange(text.formatted(50, true));
    assertThat(test.analyzeChange(confluent).getRefusals()).hasSize(1);
    assertThat(new PipelineFixture(text.formatted(50, true)).analyzeChange(confluent).getRefusals())
        .isEmpty();
  }
}
