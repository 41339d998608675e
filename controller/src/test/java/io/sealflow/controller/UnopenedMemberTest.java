package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.topology.ProducerGroup;
import io.sealflow.simulator.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnopenedMemberTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @Test
  void expiresBesideAnUnreservedMemberWithoutTimeout() {
    cluster.deploy(2, 10_000);
    openWithoutTimeout("0");
    cluster.runForSeconds(60);

    assertThat(getStates()).containsExactly(State.MEMBER, State.EXPIRED);
  }

  @Test
  void staysWhileAnImportHasReservedAnotherDeclaredMember() {
    cluster.deploy(4, 10_000);
    openAndReserve("0");
    cluster.openProducer("1");
    SimulatedClient process = cluster.simulation.addClient();
    cluster.openProducer(process, "2");
    process.crash();
    cluster.runForSeconds(60);

    assertThat(getStates())
        .containsExactly(State.MEMBER, State.MEMBER, State.EXPIRED, State.MEMBER);
  }

  @Test
  void expiresIfOnlyAnUndeclaredMemberHasNoTimeout() {
    cluster.deploy(1, 10_000);
    openAndReserve("east-0");
    cluster.runForSeconds(60);

    assertThat(getStates()).containsExactly(State.EXPIRED, State.MEMBER);
  }

  @Test
  void staysWhileOnlyProducersOfOtherPrefixesHaveOpened() {
    cluster.deploy(2, 10_000);
    List.of("web-1", "web-2", "web-3").forEach(cluster::openProducer);
    cluster.runForSeconds(60);
    assertThat(getStates()).containsOnly(State.MEMBER);

    cluster.openProducer("0");
    cluster.runForSeconds(60);
    assertThat(getStates()).startsWith(State.MEMBER, State.EXPIRED);
  }

  @Test
  void staysOnlyIfItsPrefixIsNumberedFromZero() {
    List<String> names = List.of("us-west-2", "east-0", "east-1", "topic70", "topic71", "a", "b");
    cluster.deployGroups(
        List.of(new ProducerGroup("all", names, ProducerGroup.INHERITED, ProducerGroup.INHERITED)));
    List.of("a", "b", "c", "d", "e", "f").forEach(cluster::openProducer);
    cluster.runForSeconds(60);

    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(producer -> !producer.isMember())
        .map(ProducerRecord::name)
        .containsExactly("us-west-2");
  }

  private void openAndReserve(String name) {
    long sessionId = openWithoutTimeout(name).getSessionId();
    cluster.waitFor(
        cluster
            .connect(cluster.simulation.addClient())
            .getAdminClient()
            .reserveProducer(SOURCE, name, sessionId, "import"));
  }

  private Producer openWithoutTimeout(String name) {
    return cluster.waitFor(
        cluster
            .connect(cluster.simulation.addClient())
            .openProducer(ProducerOptions.of(SOURCE, name).withoutSessionTimeout()));
  }

  private List<State> getStates() {
    return cluster.getMetadata().getProducers(0).stream().map(ProducerRecord::state).toList();
  }
}
