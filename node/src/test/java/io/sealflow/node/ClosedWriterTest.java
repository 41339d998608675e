package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One ingest node is gone and a second restarts at once, so only its writer knows where an output
 * log ends. No worker dies.
 */
class ClosedWriterTest extends PoisonFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void outputContinuesAfterItsWriterHasCopiedACheckpoint(int workerIndex) {
    startProducer(Placement.NONE, 1);
    sendHour(0);
    List<SimulatedNode> ingestNodes =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.INGEST))
            .toList();
    int address = getWorkers().get(workerIndex).getAddress();
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != address || !(message instanceof FeedMessages.Data));
    await(producer.send(List.of(HOUR, 100L)));
    simulation.runFor(Duration.ofMillis(200));

    ingestNodes.subList(0, 2).forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getWorkers().get(workerIndex).getMetric("sealflow_shard_checkpoint_downloads_total"))
        .isPositive();
    simulation.getNetwork().setFilter((_, _, _) -> true);
    ingestNodes.get(1).restart();
    sendHour(1);

    assertThat(readColumn("subject.out", "id")).hasSize(21);
    assertThat(await(admin.getProblems(Duration.ofSeconds(10))))
        .noneMatch(problem -> problem.kind() == Problem.Kind.LOG_BLOCKED);
  }
}
