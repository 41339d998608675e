package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.RuleVersion;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Open sessions round their seals to the deployed window, so a replacement must keep it. */
class ChangedSealWindowTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String PIPELINE =
      """
      pipeline: days
      sources:
        events:
          fields: {time: timestamp}
          derived: {local_day: "window(time, '1d', 'America/New_York')"}
          seal: [local_day]
      components:
        times: {type: map, input: events, select: {time: time}}
      sinks: [times]
      """;

  @ParameterizedTest
  @EnumSource(names = {"V2", "V3"})
  void anotherTimeZoneIsRefused(RuleVersion rules) {
    Simulation simulation = new Simulation(1);
    var cluster = new AssembledCluster(simulation, new ClusterLayout(3, 3, 3).createNodes());
    SealflowClient client = cluster.connect(simulation.addClient());
    Bundle bundle = Bundles.planBundle(Bundles.create(PIPELINE, Map.of()), rules);
    simulation.runUntilDone(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()),
        TIMEOUT);
    VersionStatus status =
        simulation.runUntilDone(new ReplacementClient(client).getStatus(), TIMEOUT);
    Function<String, List<String>> findRefusals =
        text ->
            CheckedChange.check(
                    status, bundle, Bundles.create(text, Map.of()), CheckedChange.Overrides.NONE)
                .refusals();

    assertThat(findRefusals.apply(PIPELINE.replace("New_York", "Chicago")))
        .singleElement()
        .asString()
        .contains("its seal changes");
    assertThat(findRefusals.apply(PIPELINE)).isEmpty();
    assertThat(findRefusals.apply(PIPELINE.replace("local_day", "business_day"))).isEmpty();
  }
}
