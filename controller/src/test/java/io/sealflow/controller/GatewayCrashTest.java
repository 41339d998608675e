package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.control.SealExplanation.ProducerStatus;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.wire.Principal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The timeout of a gateway's client starts 60 s after its last request, even without a gateway. */
class GatewayCrashTest {
  private SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @ParameterizedTest
  @CsvSource({"2,false", "2,true", "undeclared,false", "undeclared,true"})
  void clientOfACrashedGatewayExpiresOnTime(String name, boolean changesLeader) {
    startOtherMembers();
    if (!name.equals("2")) {
      cluster.openProducer("2");
    }
    Producer session = openProxiedSession(name);
    cluster.runForSeconds(30);
    cluster.waitFor(session.send(List.of(1L, 1L)));
    session.abort();
    cluster.runForSeconds(5);
    if (changesLeader) {
      cluster.consensus.deposeLeader();
    }

    cluster.runForSeconds(63);
    assertThat(getMemberNames()).contains(name);
    cluster.runForSeconds(7);
    assertThat(getMemberNames()).doesNotContain(name);
  }

  @ParameterizedTest
  @CsvSource({"ADMIN,false", "ADMIN,true", "PRODUCER,false", "PRODUCER,true"})
  void sessionFromBeforeTheFinishedUpgradeExpiresOnTime(Principal.Role role, boolean sendsAgain) {
    cluster = new SimulatedControlPlane(1, 3, 3, null, true);
    startOtherMembers();
    Producer session = openProxiedSession("2", role);
    cluster.waitFor(session.send(List.of(1L, 1L)));
    assertThat(ClusterIdentity.getFeatureLevel(cluster.getMetadata()))
        .isLessThan(ProducerRecord.PROXIED_WRITER_LEVEL);

    cluster.waitFor(cluster.admin.raiseFeatureLevel(ProducerRecord.PROXIED_WRITER_LEVEL));
    cluster.runForSeconds(4);
    if (sendsAgain) {
      cluster.waitFor(session.send(List.of(1L, 2L)));
    }
    long segmentVersion = getLogVersion("2");
    cluster.runForSeconds(5);
    assertThat(getLogVersion("2")).as("no further roll").isEqualTo(segmentVersion);
    session.abort();

    cluster.runForSeconds(58);
    assertThat(getMemberNames()).contains("2");
    cluster.runForSeconds(12);
    assertThat(getMemberNames()).containsExactly("0", "1");
  }

  @Test
  void statusShowsTheAgeOfTheLastRequestDespiteHeartbeats() {
    startOtherMembers();
    Producer session = openProxiedSession("2");
    cluster.runForSeconds(5);
    cluster.waitFor(session.send(List.of(1L, 1L)));
    cluster.runForSeconds(50);

    assertThat(getStatus("2").millisSinceContact()).isBetween(0L, 2_000L);
    assertThat(getStatus("2").millisSinceRequest()).isBetween(48_000L, 51_000L);
    assertThat(getStatus("0").millisSinceRequest()).isNull();

    cluster.waitFor(session.send(List.of(1L, 2L)));
    cluster.runForSeconds(3);
    assertThat(getStatus("2").millisSinceRequest()).isBetween(1_000L, 3_100L);
  }

  private ProducerStatus getStatus(String name) {
    return cluster
        .waitFor(cluster.admin.explainSeal(SimulatedControlPlane.SOURCE, null, Long.MAX_VALUE))
        .producers()
        .stream()
        .filter(producer -> producer.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private long getLogVersion(String name) {
    ClusterMetadata metadata = cluster.getMetadata();
    return metadata.getProducers(0).stream()
        .filter(producer -> producer.name().equals(name))
        .mapToLong(producer -> metadata.getWrittenLog(producer.getLog()).version())
        .sum();
  }

  @Test
  void directSuccessorOfAGatewayGetsNoFurtherTime() {
    startOtherMembers();
    openProxiedSession("2");

    cluster.openProducer("2").abort();
    cluster.runForSeconds(15);

    assertThat(getMemberNames()).containsExactly("0", "1");
  }

  private void startOtherMembers() {
    cluster.deploy(3, 10_000);
    cluster.openProducer("0");
    cluster.openProducer("1");
  }

  private Producer openProxiedSession(String name) {
    return openProxiedSession(name, Principal.Role.ADMIN);
  }

  private Producer openProxiedSession(String name, Principal.Role role) {
    return cluster.waitFor(
        cluster
            .connect(cluster.simulation.addClient(new Principal(role, "*")))
            .openProducer(
                ProducerOptions.of(SimulatedControlPlane.SOURCE, name),
                new SessionStart.ProxiedOpening(null)));
  }

  private List<String> getMemberNames() {
    return cluster.getMetadata().getProducers(0).stream()
        .filter(ProducerRecord::isMember)
        .map(ProducerRecord::name)
        .toList();
  }
}
