package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.ProducerGroup;
import io.sealflow.protocol.topology.Source;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each member expires by the timeout of its group. The source's own timeout is 10 s. */
class ProducerGroupTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @Test
  void groupWithoutTimeoutKeepsWindowsOpenUntilItsFirstSession() {
    cluster.deployGroups(
        List.of(
            createGroup(ProducerGroup.INHERITED, "web"), createGroup(Source.NO_TIMEOUT, "east-0")));
    cluster.waitFor(cluster.openProducer("web").seal(1000));
    cluster.runForSeconds(60);
    assertThat(cluster.getClosedRegion()).isEqualTo(SealMap.EMPTY);

    Producer partition = cluster.openProducer("east-0");
    assertThat(cluster.waitFor(partition.send(List.of(1L, 5L)))).isZero();
    partition.seal(1000);
    cluster.waitUntil(() -> cluster.getClosedRegion().getMinTime() == 1000);
  }

  @Test
  void membersExpireInTheOrderOfTheirTimeouts() {
    cluster.deployGroups(
        List.of(createGroup(3000, "live-1", "live-2", "quick"), createGroup(30_000, "slow")));
    Stream.of("live-1", "live-2").forEach(cluster::openProducer);
    Stream.of("quick", "lease", "slow").map(cluster::openProducer).forEach(Producer::abort);

    cluster.runForSeconds(2);
    assertThat(getFormerMembers()).isEmpty();
    cluster.runForSeconds(3);
    assertThat(getFormerMembers()).containsExactly("quick");
    cluster.runForSeconds(7);
    assertThat(getFormerMembers()).containsExactly("quick", "lease");
    cluster.runForSeconds(16);
    assertThat(getFormerMembers()).containsExactly("quick", "lease");
    cluster.runForSeconds(4);
    assertThat(getFormerMembers()).containsExactly("quick", "slow", "lease");
  }

  @Test
  void sessionWaivesTheTimeoutOfItsSourceButNotOfItsGroup() {
    cluster.deployGroups(
        List.of(createGroup(5000, "old-0"), createGroup(ProducerGroup.INHERITED, "kept", "live")));
    cluster.openProducer("live");
    var client = cluster.connect(cluster.simulation.addClient());
    for (String name : List.of("old-0", "kept")) {
      cluster
          .waitFor(client.openProducer(ProducerOptions.of(SOURCE, name).withoutSessionTimeout()))
          .abort();
    }

    cluster.runForSeconds(30);

    assertThat(getFormerMembers()).containsExactly("old-0");
  }

  @Test
  void silentGroupWithALongerTimeoutPausesNoShorterOne() {
    cluster.deployGroups(
        List.of(
            createGroup(5000, "live", "dead"), createGroup(600_000, "job-1", "job-2", "job-3")));
    cluster.openProducer("live");

    cluster.runForSeconds(8);

    assertThat(getFormerMembers()).containsExactly("dead");
  }

  @Test
  void silentMajorityPausesTheTimeoutsOfOtherGroups() {
    cluster.deployGroups(
        List.of(createGroup(5000, "web-1", "web-2", "web-3"), createGroup(20_000, "live", "job")));
    cluster.openProducer("live");

    cluster.runForSeconds(60);

    assertThat(getFormerMembers()).isEmpty();
  }

  private static ProducerGroup createGroup(long timeoutMillis, String... members) {
    return new ProducerGroup(members[0], List.of(members), timeoutMillis, ProducerGroup.INHERITED);
  }

  private List<String> getFormerMembers() {
    return cluster.getMetadata().getProducers(0).stream()
        .filter(record -> !record.isMember())
        .map(ProducerRecord::name)
        .toList();
  }
}
