package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleSessionsOfAGatewayAreNoMajority(boolean changesLeader) {
    cluster.deploy(1, 10_000);
    cluster.openProducer("0");
    List<Producer> jobs = openProxiedProducers();
    jobs.forEach(job -> cluster.waitFor(job.send(List.of(1L, 1L))));
    if (changesLeader) {
      cluster.consensus.deposeLeader();
    }
    cluster.runForSeconds(60);

    jobs.forEach(Producer::abort);
    cluster.runForSeconds(15);

    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(ProducerRecord::isMember)
        .extracting(ProducerRecord::name)
        .containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesDoNotEstablishTheClientsOfAGateway(boolean reopensSessions) {
    cluster.deploy(1, 10_000);
    cluster.openProducer("0");
    List<Producer> jobs = openProxiedProducers();
    for (int attempt = 0; attempt < 2; attempt++) {
      if (attempt > 0 && reopensSessions) {
        jobs = openGatewaySessions();
      }
      for (Producer job : jobs) {
        cluster.waitFor(job.send(0, List.of(1L, 1L)));
        cluster.waitFor(job.seal(1000));
      }
      cluster.runForSeconds(15);
    }

    endIdleSessions(jobs);
    cluster.runForSeconds(15);

    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(ProducerRecord::isMember)
        .extracting(ProducerRecord::name)
        .containsExactly("0");
  }

  @Test
  void advancingSealsEstablishTheClientsOfAGateway() {
    cluster.deploy(1, 10_000);
    cluster.openProducer("0");
    List<Producer> services = openProxiedProducers();
    for (long time : List.of(1000L, 2000L)) {
      services.forEach(service -> cluster.waitFor(service.seal(time)));
      cluster.runForSeconds(12);
    }

    endIdleSessions(services);
    cluster.runForSeconds(30);

    assertThat(cluster.getMetadata().getProducers(0)).hasSize(4).allMatch(ProducerRecord::isMember);
  }

  @Test
  void repeatedRequestsEstablishTheClientsOfAGateway() {
    cluster.deploy(1, 10_000);
    cluster.openProducer("0");
    List<Producer> services = openProxiedProducers();
    for (int round = 0; round < 2; round++) {
      services.forEach(service -> cluster.waitFor(service.send(List.of(1L, 1L))));
      cluster.runForSeconds(12);
    }

    endIdleSessions(services);
    cluster.consensus.deposeLeader();
    cluster.runForSeconds(90);

    assertThat(cluster.getMetadata().getProducers(0)).hasSize(4).allMatch(ProducerRecord::isMember);
  }

  @Test
  void absentDeclaredMemberExpiresBesideIdleProxiedSessions() {
    cluster.deploy(1, 10_000);
    openProxiedProducers().forEach(job -> cluster.waitFor(job.send(List.of(1L, 1L))));

    cluster.runForSeconds(25);

    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(ProducerRecord::isMember)
        .extracting(ProducerRecord::name)
        .containsExactly("http-1", "http-2", "http-3");
  }

  @Test
  void noProxiedMemberExpiresWhileAllMembersAreSilent() {
    cluster.deploy(1, 10_000);
    List<Producer> jobs = openProxiedProducers();
    cluster.runForSeconds(25);

    endIdleSessions(jobs);
    cluster.runForSeconds(30);

    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(ProducerRecord::isMember)
        .hasSize(3);
  }

  /** Acts as a gateway whose clients send no further request. */
  private void endIdleSessions(List<Producer> sessions) {
    cluster.simulation.runFor(SessionStart.PROXIED_IDLE_TIMEOUT);
    sessions.forEach(Producer::abort);
  }

  /** Two of the three names are members before the gateway opens them. */
  private List<Producer> openProxiedProducers() {
    cluster.openProducer("http-1").abort();
    cluster.openProducer("http-2").abort();
    return openGatewaySessions();
  }

  private List<Producer> openGatewaySessions() {
    var gateway = cluster.connect(cluster.simulation.addClient());
    return Stream.of("http-1", "http-2", "http-3")
        .map(name -> ProducerOptions.of(SimulatedControlPlane.SOURCE, name))
        .<Producer>map(
            options ->
                cluster.waitFor(
                    gateway.openProducer(options, new SessionStart.ProxiedOpening(null))))
        .toList();
  }

  private List<SimulatedNode> getIngestNodes() {
    return cluster.ingestRoles.keySet().stream().map(cluster.simulation::getNode).toList();
  }
}
