package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No producer expires while the silence of most members points to a fault of the cluster. */
class SilentMajorityTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @Test
  void finishedMemberDoesNotCountAsReachable() {
    cluster.deploy(2, 10_000);
    Producer backfill = cluster.openProducer("0");
    cluster.waitFor(backfill.sealAll());
    backfill.abort();
    SimulatedClient process = cluster.simulation.addClient();
    Producer live = cluster.openProducer(process, "1");
    cluster.waitFor(live.send(List.of(1L, 1L)));

    cluster.simulation.getNetwork().isolate(process.getAddress());
    cluster.runForSeconds(20);
    cluster.simulation.getNetwork().heal();
    cluster.runForSeconds(5);

    assertThat(cluster.waitFor(live.send(List.of(1L, 1L)))).isEqualTo(1);
  }

  @Test
  void membersStayEstablishedUnderANewLeader() {
    cluster.deploy(1, 10_000);
    cluster.openProducer("0");
    List<SimulatedClient> processes =
        List.of(cluster.simulation.addClient(), cluster.simulation.addClient());
    processes.forEach(process -> cluster.openProducer(process, "joined" + process.getAddress()));
    cluster.runForSeconds(15);

    processes.forEach(SimulatedClient::pause);
    cluster.consensus.deposeLeader();
    cluster.runForSeconds(30);

    assertThat(cluster.getMetadata().getProducers(0)).hasSize(3).allMatch(ProducerRecord::isMember);
  }

  @Test
  void endedShortSessionsAreNoMajorityUnderANewLeader() {
    cluster.deploy(1, 10_000);
    SimulatedClient process = cluster.simulation.addClient();
    cluster.openProducer(process, "0");
    process.pause();
    cluster.openProducer("job-1").abort();
    cluster.openProducer("job-2").abort();
    cluster.runForSeconds(25);
    cluster.openProducer("job-3").abort();

    cluster.consensus.deposeLeader();
    cluster.runForSeconds(5);
    process.resume();
    cluster.runForSeconds(30);

    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(ProducerRecord::isMember)
        .extracting(ProducerRecord::name)
        .containsExactly("0");
  }

  @Test
  void pendingExpiryEndsWhenTheMajorityFallsSilent() {
    cluster.deploy(2, 10_000);
    cluster.openProducer("0");
    SimulatedClient process = cluster.simulation.addClient();
    Producer producer = cluster.openProducer(process, "1");
    cluster.waitFor(producer.send(List.of(1L, 1L)));
    cluster
        .simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof LogMessages.TailReport));
    process.pause();
    cluster.runForSeconds(13);

    getIngestNodes().forEach(SimulatedNode::pause);
    cluster.runForSeconds(10);
    process.resume();
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    getIngestNodes().forEach(SimulatedNode::resume);
    cluster.runForSeconds(5);

    assertThat(cluster.waitFor(producer.send(List.of(1L, 1L)))).isEqualTo(1);
  }

  private List<SimulatedNode> getIngestNodes() {
    return cluster.ingestRoles.keySet().stream().map(cluster.simulation::getNode).toList();
  }
}
