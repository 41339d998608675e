package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.MetadataMessages.MetadataUpdate;
import io.sealflow.protocol.control.MetadataMessages.SnapshotChunk;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker that sends heartbeats but runs no replica is a problem; an ordinary restart is none. */
class RepairingWorkerTest extends PoisonFixture {
  @Test
  void workerWithoutMetadataIsAProblemUntilItHasJoined() {
    startProducer(Placement.SEAL, 1);
    sendHour(0);
    SimulatedNode worker = getWorkers().getFirst();
    worker.restart();
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(getProblemMessages()).isEmpty();

    simulation
        .getNetwork()
        .setFilter(
            (_, receiverAddress, message) ->
                receiverAddress != worker.getSpec().id()
                    || !(message instanceof SnapshotChunk || message instanceof MetadataUpdate));
    worker.restart();
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(getProblemMessages())
        .singleElement()
        .asString()
        .contains(worker.getSpec().name() + " has been repairing");

    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(getProblemMessages()).isEmpty();
  }

  private List<String> getProblemMessages() {
    return await(admin.getProblems(Duration.ofSeconds(10))).stream().map(Problem::message).toList();
  }
}
