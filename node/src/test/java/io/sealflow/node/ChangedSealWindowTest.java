package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.RuleVersion;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.NextVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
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
    Bundle bundle = planBundle(PIPELINE, rules);
    SealflowClient client = deployBundle(simulation, bundle);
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

  @Test
  void readdedSourceMustKeepItsTimeZone() {
    PipelineVersions initial =
        PipelineVersions.createInitial(new Deployment(planTopology(PIPELINE), "", 1));
    NextVersion removal =
        NextVersion.allocateIds(initial, planTopology(PIPELINE.replace("events", "other")), "");
    var versions =
        new PipelineVersions(removal.topology(), List.of(initial.getActive(), removal.version()));
    Topology changed = planTopology(PIPELINE.replace("New_York", "Chicago"));

    assertThatThrownBy(() -> NextVersion.allocateIds(versions, changed, ""))
        .hasMessageContaining("its seal changes");
    assertThat(NextVersion.allocateIds(versions, planTopology(PIPELINE), "").version().number())
        .isEqualTo(3);
  }

  @Test
  void sessionFromBeforeARuleSwitchCannotSealAfterIt() {
    Simulation simulation = new Simulation(1);
    SealflowClient client = deployBundle(simulation, planBundle(PIPELINE, RuleVersion.V2));
    long noonMillis = Instant.parse("2025-12-30T17:00:00Z").toEpochMilli();
    ProducerOptions options = ProducerOptions.of("events", "0");
    ConnectorProducer outdated =
        simulation.runUntilDone(client.openProducer(options, SessionStart.OPENING), TIMEOUT);
    simulation.getNodes().forEach(SimulatedNode::restart);
    while (!hasSealWindow(simulation, client)) {
      simulation.runFor(Duration.ofMillis(5));
    }

    assertThatThrownBy(() -> simulation.runUntilDone(outdated.seal(noonMillis + 60_000), TIMEOUT))
        .hasMessageContainingAll("PRODUCER_FENCED", "changed the window");
    var continuation = new SessionStart.Continuation(outdated.getSessionToken());
    assertThatThrownBy(
            () -> simulation.runUntilDone(client.openProducer(options, continuation), TIMEOUT))
        .hasMessageContainingAll("PRODUCER_FENCED", "changed the window");

    Producer producer = simulation.runUntilDone(client.openProducer(options), TIMEOUT);
    simulation.runUntilDone(producer.seal(noonMillis + 60_000), TIMEOUT);
    assertThatCode(() -> simulation.runUntilDone(producer.send(List.of(noonMillis)), TIMEOUT))
        .doesNotThrowAnyException();
  }

  private static boolean hasSealWindow(Simulation simulation, SealflowClient client) {
    Topology topology =
        simulation
            .runUntilDone(client.getAdminClient().getStatus(), TIMEOUT)
            .requireDeployment()
            .topology();
    return topology.sources().getFirst().seal().window() != null;
  }

  private static SealflowClient deployBundle(Simulation simulation, Bundle bundle) {
    var cluster = new AssembledCluster(simulation, new ClusterLayout(3, 3, 3).createNodes());
    SealflowClient client = cluster.connect(simulation.addClient());
    simulation.runUntilDone(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()),
        TIMEOUT);
    return client;
  }

  private static Bundle planBundle(String text, RuleVersion rules) {
    return Bundles.planBundle(Bundles.create(text, Map.of()), rules);
  }

  private static Topology planTopology(String text) {
    return new PipelineCompiler().compile(planBundle(text, RuleVersion.CURRENT)).getTopology();
  }
}
