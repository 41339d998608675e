package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.FIRST_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.simulator.SimulatedClient;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A roll under a producer's credential is a recovery, but selects replicas as any roll does. */
class ProducerCredentialRollTest {
  private final LogCluster cluster = new LogCluster(1, 6);
  private final SimulatedClient process =
      cluster.simulation.addClient(new Principal(Role.PRODUCER, "events/first"));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void rollReplacesUnreachableReplicas(int unreachableCount) {
    Producer producer = cluster.openProducer(process);
    cluster.await(producer.send(List.of(0, 100, 1)));
    cluster.runFor(15_000);
    List<Integer> unreachableNodes = getOpenSegmentNodes().subList(0, unreachableCount);

    unreachableNodes.forEach(id -> cluster.simulation.getNetwork().cut(process.getAddress(), id));
    var acknowledgement = producer.send(List.of(1, 100, 1));
    cluster.runFor(10_000);

    assertThat(acknowledgement).isCompleted();
    assertThat(getOpenSegmentNodes()).doesNotContainAnyElementsOf(unreachableNodes);
  }

  private List<Integer> getOpenSegmentNodes() {
    return cluster.getRecord(FIRST_LOG).getOpenSegment().getNodeIds();
  }
}
