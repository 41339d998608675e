package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.control.BlockedLogs;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A running pipeline loses the only two copies of some entries, which is outside the fault model.
 */
class AcceptLossTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String PIPELINE =
      """
    pipeline: copies
    sources: {events: {fields: {id: int64}, producers: 1, session_timeout: never}}
    components: {copies: {type: map, input: events, select: {id: id}}}
    sinks: [copies]
    """;

  private final Simulation simulation = new Simulation(1);
  private final List<NodeSpec> nodes = ClusterLayout.DEFAULT.createNodes();
  private final SealflowClient client =
      new AssembledCluster(simulation, nodes).connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();

  @ParameterizedTest
  @CsvSource({"false, SOURCE", "true, OUTPUT"})
  void pipelineContinuesWithoutTheLostEntries(boolean areWorkersRunning, LogGroup.Kind lostKind)
      throws InterruptedException {
    Bundle bundle = Bundles.create(PIPELINE, Map.of(PlannerOptions.SHARDS, "1"));
    await(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    await(producer.send(List.of(1L)));
    await(admin.waitUntilDrained(TIMEOUT));
    if (!areWorkersRunning) {
      getNodes(NodeRole.WORKER).forEach(SimulatedNode::pause);
    }
    List<SimulatedNode> ingestNodes = getNodes(NodeRole.INGEST);
    ingestNodes.getLast().crash();
    await(producer.send(List.of(2L)));
    simulation.runFor(Duration.ofSeconds(10));
    ingestNodes.forEach(SimulatedNode::crash);
    ingestNodes.subList(0, 2).forEach(node -> node.getDisk().wipe());
    ingestNodes.forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));

    List<BlockedLogs.BlockedLog> blockedLogs = await(admin.getBlockedLogs()).logs();
    assertThat(blockedLogs)
        .singleElement()
        .matches(
            blocked ->
                blocked.log().group().kind() == lostKind && blocked.reason().contains("data loss"));
    await(admin.acceptLoss(blockedLogs.getFirst().log().toString()));

    getNodes(NodeRole.WORKER).forEach(SimulatedNode::restart);
    await(producer.send(List.of(3L)));
    await(admin.waitUntilDrained(TIMEOUT));
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("copies")));
    simulation.runFor(Duration.ofSeconds(10));
    List<Object> ids = new ArrayList<>();
    for (SinkBatch batch = consumer.poll(Duration.ZERO);
        batch != null;
        batch = consumer.poll(Duration.ZERO)) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        ids.add(batch.getRecord(row).get("id"));
      }
    }
    assertThat(ids).containsExactly(1L, 3L);
    assertThat(await(admin.getBlockedLogs()).logs()).isEmpty();
  }

  private List<SimulatedNode> getNodes(NodeRole role) {
    return nodes.stream()
        .filter(node -> node.roles().contains(role))
        .map(node -> simulation.getNode(node.id()))
        .toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
