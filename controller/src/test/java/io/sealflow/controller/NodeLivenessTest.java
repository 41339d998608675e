package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeLivenessTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerLeaderIsDownAfterTheUsualTimeout(boolean isPaused) {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.runForSeconds(5);
    int leaderId = cluster.consensus.getLeaderId();
    var formerTerm = cluster.leader;

    if (isPaused) {
      cluster.simulation.getNode(leaderId).pause();
    } else {
      cluster.simulation.getNode(leaderId).crash();
    }
    cluster.waitUntil(() -> !formerTerm.equals(cluster.leader));

    assertThat(cluster.waitUntil(() -> !cluster.getMetadata().isLive(leaderId)))
        .isLessThan(Duration.ofMillis(2500));
    cluster.runForSeconds(5);
    assertThat(cluster.getMetadata().getNodes())
        .allMatch(node -> node.live() == (node.spec().id() != leaderId));
  }
}
