package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LaggingReplicaTest {
  private final LogCluster cluster = new LogCluster(1, 3);

  @Test
  void rollOffADeadReplicaSkipsTheGapOfAnother() {
    CompletableFuture<?> acknowledgement = sendBehindGap(Principal.Role.ADMIN);

    cluster.runFor(5000);
    assertThat(acknowledgement).isCompleted();
  }

  /** The dead replica may have served the last entry, so the roll must keep it and copy it. */
  @Test
  void rollOfARestrictedWriterWaitsOnlyForASecondCopyOfTheTail() {
    CompletableFuture<?> acknowledgement = sendBehindGap(Principal.Role.PRODUCER);
    cluster.runFor(5000);
    assertThat(acknowledgement).isNotDone();

    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);

    cluster.runFor(1000);
    assertThat(acknowledgement).isCompleted();
  }

  /** Sends an event while one replica is dead and another cannot fetch the event before it. */
  private CompletableFuture<?> sendBehindGap(Principal.Role role) {
    SimulatedClient process = cluster.simulation.addClient(new Principal(role, "*"));
    Producer producer = cluster.openProducer(process);
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.FetchEntries));
    cluster.simulation.getNetwork().cut(process.getAddress(), 2);
    cluster.await(producer.send(List.of(0, 100, 1)));
    cluster.runFor(100);
    cluster.simulation.getNetwork().heal();

    cluster.ingestNodes.get(1).crash();
    var acknowledgement = producer.send(List.of(1, 100, 1));
    cluster.runFor(500);
    assertThat(acknowledgement).isNotDone();
    return acknowledgement;
  }
}
