package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.MetadataMessages.MetadataUpdate;
import io.sealflow.protocol.control.MetadataMessages.SnapshotChunk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingest node or a controller that sends heartbeats but lacks a required copy is a problem. */
class IncompleteNodeTest extends PoisonFixture {
  private static final Duration REPORT_DELAY = Duration.ofSeconds(45);

  @BeforeEach
  void startCluster() {
    startProducer(Placement.SEAL, 1);
    sendHour(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ingestNodeIsAProblemUntilItHasCopiedItsEntries(boolean lacksMetadata) {
    SimulatedNode ingestNode = getNodes(NodeRole.INGEST).getFirst();
    ingestNode.restart();
    simulation.runFor(REPORT_DELAY);
    assertThat(getProblemMessages()).isEmpty();

    // Without checkpoints of the workers, the entry is not truncated.
    getWorkers().forEach(SimulatedNode::crash);
    await(producer.send(List.of(HOUR, 10L)));
    dropMessages(
        ingestNode,
        message ->
            lacksMetadata
                ? message instanceof SnapshotChunk || message instanceof MetadataUpdate
                : message instanceof FetchedEntries);
    ingestNode.getDisk().wipe();
    ingestNode.restart();
    simulation.runFor(REPORT_DELAY);
    assertThat(getProblemMessages()).anyMatch(isRepairProblemOf(ingestNode));

    dropMessages(ingestNode, _ -> false);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getProblemMessages()).noneMatch(isRepairProblemOf(ingestNode));
  }

  @Test
  void controllerIsAProblemUntilItVotes() {
    SimulatedNode controller = getNodes(NodeRole.CONTROLLER).getLast();

    cluster.disconnectController(controller.getSpec().id());
    simulation.runFor(REPORT_DELAY);
    assertThat(getProblemMessages()).singleElement().matches(isRepairProblemOf(controller));

    cluster.disconnectController(-1);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getProblemMessages()).isEmpty();
  }

  private static Predicate<String> isRepairProblemOf(SimulatedNode node) {
    return message -> message.contains(node.getSpec().name() + " has been repairing");
  }

  private void dropMessages(SimulatedNode receiver, Predicate<Message> isDropped) {
    simulation
        .getNetwork()
        .setFilter(
            (_, receiverAddress, message) ->
                receiverAddress != receiver.getSpec().id() || !isDropped.test(message));
  }

  private List<SimulatedNode> getNodes(NodeRole role) {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(role))
        .toList();
  }

  private List<String> getProblemMessages() {
    return await(admin.getProblems(Duration.ofSeconds(10))).stream().map(Problem::message).toList();
  }
}
