package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.CONSUMER;
import static io.sealflow.node.CopyPipeline.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ingest replicas whose answers {@code waitUntilProcessed} needs. */
class SavedInputTest {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

  private final Simulation simulation = new Simulation(1);
  private final CopyPipeline pipeline = new CopyPipeline(simulation, 3);
  private final SimulatedClient process = simulation.addClient();
  private final SealflowClient client = pipeline.connect(process);
  private final Producer producer = pipeline.waitFor(client.openProducer(PRODUCER));

  @Test
  void replicaWithAnEmptyDiskDoesNotConfirmTheEndOfALog() {
    SimulatedNode erased = simulation.getNode(4);
    simulation.runFor(Duration.ofSeconds(3));
    List.of(0, 1, 2, 5).forEach(nodeId -> simulation.getNode(nodeId).crash());
    pipeline.waitFor(pipeline.sendEvents(producer, 2));
    process.crash();
    simulation.getNode(3).crash();
    erased.crash();
    erased.getDisk().wipe();
    List.of(0, 1, 2, 4, 5).forEach(nodeId -> simulation.getNode(nodeId).restart());

    assertThatThrownBy(() -> readProcessedIds(pipeline.client))
        .hasMessageContaining("do not know its committed end");

    simulation.getNode(3).restart();
    assertThat(readProcessedIds(pipeline.client)).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void twoReplicasSuffice(int unreachableNodeId) {
    simulation.getNetwork().cut(process.getAddress(), unreachableNodeId);
    pipeline.waitFor(pipeline.sendEvents(producer, 2));

    assertThat(readProcessedIds(client)).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 2000})
  void slowAnswersCount(long delayMillis) {
    pipeline.waitFor(pipeline.sendEvents(producer, 2));
    List.of(3, 4, 5)
        .forEach(
            nodeId ->
                simulation
                    .getNetwork()
                    .setDelay(nodeId, process.getAddress(), Duration.ofMillis(delayMillis)));

    assertThat(readProcessedIds(client)).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void deposedLeaderDoesNotHideANewProducer(int startSeconds) {
    simulation.runFor(Duration.ofSeconds(startSeconds));
    pipeline.produceRecords(producer, 1);
    SimulatedNode leader = simulation.getNode(pipeline.client.getControllerClient().getLeaderId());
    simulation
        .getNodes()
        .forEach(node -> simulation.getNetwork().cut(node.getAddress(), leader.getAddress()));
    pipeline.cluster.disconnectController(leader.getAddress());
    leader.pause();
    Producer joined = pipeline.waitFor(client.openProducer(ProducerOptions.of("events", "joined")));
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof FeedMessages.Data));
    pipeline.waitFor(pipeline.sendEvents(joined, 1));
    simulation.schedule(Duration.ofMillis(10), leader::resume);
    simulation.schedule(
        Duration.ofSeconds(3), () -> simulation.getNetwork().setFilter((_, _, _) -> true));

    assertThat(readProcessedIds(pipeline.client)).containsExactly(0L, 1L);
  }

  private List<Long> readProcessedIds(SealflowClient reader) {
    var ends =
        pipeline.waitFor(reader.getAdminClient().waitUntilProcessed("events", STALL_TIMEOUT));
    SinkConsumer consumer = pipeline.waitFor(reader.openConsumer(CONSUMER));
    return pipeline.readIds(consumer, _ -> consumer.hasReached(ends));
  }
}
