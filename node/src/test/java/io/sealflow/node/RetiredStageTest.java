package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetiredStageTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events: {fields: {key: int64}}
      components:
        keys: {type: distinct, input: events, by: [key], force_order: %s}
      sinks: [keys]
      """;

  private final Simulation simulation = new Simulation(1);

  @Test
  void retiredOrderNeedsNoSequencer() {
    SealflowClient client =
        new AssembledCluster(simulation, new ClusterLayout(3, 3, 3).createNodes())
            .connect(simulation.addClient());
    AdminClient admin = client.getAdminClient();
    Bundle ordered = Bundles.create(PIPELINE.formatted(true), Map.of());
    waitFor(admin.deploy(ordered, new PipelineCompiler().compile(ordered).getTopology()));
    waitFor(waitFor(client.openProducer(ProducerOptions.of("events", "0"))).send(List.of(1L)));
    waitFor(admin.waitUntilDrained(TIMEOUT));
    ReplacementClient replacements = new ReplacementClient(client);
    CheckedChange checked =
        CheckedChange.check(
            waitFor(replacements.getStatus()),
            ordered,
            Bundles.create(PIPELINE.formatted(false), Map.of()),
            CheckedChange.Overrides.NONE);
    waitFor(replacements.replace(checked.change(), TIMEOUT));
    waitFor(admin.waitUntilRestored(TIMEOUT));

    simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(NodeRole.SEQUENCER))
        .forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(waitFor(admin.getStalls())).isEmpty();
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
