package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.controller.agent.NodeMessages.ReportBatch;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A producer can expire before the leader has learned of its last seal. */
class FinishedBeforeExpiryTest {
  private static final long SESSION_TIMEOUT_MILLIS = 3000;

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();

  @Test
  void expiredProducerThatHasSealedEverythingHoldsNoWindow() {
    cluster.deploy(2, SESSION_TIMEOUT_MILLIS);
    Producer live = cluster.openProducer("0");
    SimulatedClient process = cluster.simulation.addClient();
    Producer delayed = cluster.openProducer(process, "1");
    cluster.runForSeconds(5);

    process.pause();
    cluster.simulation.runFor(Duration.ofMillis(SESSION_TIMEOUT_MILLIS - 400));
    network.setFilter((_, _, message) -> !(message instanceof ReportBatch));
    process.resume();
    cluster.waitFor(delayed.sealAll());
    process.crash();
    cluster.waitUntil(() -> cluster.getMetadata().getProducers(0).get(1).state() == State.EXPIRED);
    network.setFilter((_, _, _) -> true);
    cluster.waitFor(live.sealAll());
    cluster.runForSeconds(5);

    assertThat(cluster.getClosedRegion().getMinTime()).isEqualTo(SealMap.CLOSED);
  }
}
