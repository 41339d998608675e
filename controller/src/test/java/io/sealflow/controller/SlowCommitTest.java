package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.control.AdminRequests.SealSource;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers whose commits take longer than the interval between marks. */
class SlowCommitTest {
  @ParameterizedTest
  @ValueSource(longs = {300, 800, 1500})
  void stepsKeepUpWithTheMarks(long commitMillis) {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.deploy(1, Source.NO_TIMEOUT);
    Producer producer = cluster.openProducer("0");
    cluster.consensus.setCommitDelay(Duration.ofMillis(commitMillis));
    for (long timeMillis = 100; timeMillis <= 60_000; timeMillis += 100) {
      var _ = producer.seal(timeMillis);
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(60_000 - cluster.getClosedRegion().getMinTime()).isLessThan(2 * commitMillis + 500);
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 600, 1500})
  void producersJoinAndLeaveBetweenContinuousSteps(long commitMillis) {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.deploy(1, Source.NO_TIMEOUT);
    startSealing(cluster);
    cluster.consensus.setCommitDelay(Duration.ofMillis(commitMillis));
    cluster.runForSeconds(5);

    for (int index = 0; index < 3; index++) {
      cluster.waitFor(cluster.admin.addProducer(SOURCE, "joined"));
      cluster.waitFor(cluster.admin.removeProducer(SOURCE, "joined"));
      cluster.runForSeconds(5);
    }

    assertThat(cluster.getMetadata().getProducerSet(0).membershipVersion()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 1500})
  void connectedProducerIsRemoved(long commitMillis) {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    cluster.deploy(1, Source.NO_TIMEOUT);
    cluster.openProducer("0");
    cluster.consensus.setCommitDelay(Duration.ofMillis(commitMillis));

    cluster.waitFor(cluster.admin.removeProducer(SOURCE, "0"));

    assertThat(cluster.getMetadata().getProducers(0)).noneMatch(ProducerRecord::isMember);
  }

  @ParameterizedTest
  @ValueSource(longs = {150, 600, 1500})
  void operatorSealsASourceBetweenContinuousStepsOfAnother(long commitMillis) {
    SimulatedControlPlane cluster = startBusyAndIdleSources();
    cluster.consensus.setCommitDelay(Duration.ofMillis(commitMillis));
    cluster.runForSeconds(5);

    long firstStep = cluster.getMetadata().getLastStep();
    cluster.call(Principal.Role.ADMIN, new SealSource("idle", SealMap.ofAllKeys(1000)));
    long lastStep = cluster.getMetadata().getLastStep();
    cluster.runForSeconds(5);

    assertThat(lastStep - firstStep).isLessThanOrEqualTo(3);
    assertThat(cluster.getMetadata().getClosure(1).region().getMinTime()).isEqualTo(1000);
    assertThat(cluster.getMetadata().getLastStep()).isGreaterThan(lastStep);
  }

  @Test
  void stepsContinueBetweenOverlappingSealsOfAnOperator() {
    SimulatedControlPlane cluster = startBusyAndIdleSources();
    cluster.consensus.setCommitDelay(Duration.ofMillis(150));
    AtomicLong sealTime = new AtomicLong();
    for (int index = 0; index < 3; index++) {
      sealRepeatedly(cluster, sealTime);
    }
    cluster.runForSeconds(2);
    long closedTime = cluster.getMetadata().getClosure(0).region().getMinTime();

    cluster.runForSeconds(10);

    assertThat(sealTime).hasValueGreaterThan(10);
    assertThat(cluster.getMetadata().getClosure(0).region().getMinTime())
        .isGreaterThan(closedTime + 5000);
  }

  private static void sealRepeatedly(SimulatedControlPlane cluster, AtomicLong sealTime) {
    var _ =
        cluster
            .admin
            .sealSource("idle", SealMap.ofAllKeys(sealTime.incrementAndGet()))
            .thenRun(() -> sealRepeatedly(cluster, sealTime));
  }

  private static SimulatedControlPlane startBusyAndIdleSources() {
    SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
    Topology topology =
        SimulatedControlPlane.createTopology(
            SimulatedControlPlane.TIMED_SEAL, 1, Source.NO_TIMEOUT, 1, 0);
    Source busy = topology.sources().getFirst();
    Source idle =
        new Source("idle", busy.schema(), busy.seal(), List.of(), Source.NO_TIMEOUT, Map.of(), 0);
    cluster.deploy(
        new Topology(
            topology.name(),
            List.of(busy, idle),
            topology.stages(),
            topology.feeds(),
            topology.outputs(),
            topology.sinks()));
    startSealing(cluster);
    return cluster;
  }

  private static void startSealing(SimulatedControlPlane cluster) {
    SimulatedClient process = cluster.simulation.addClient();
    Producer producer = cluster.openProducer(process, "0");
    process
        .getLoop()
        .scheduleRepeating(
            Duration.ofMillis(50),
            () -> {
              var _ = producer.seal(process.getLoop().getWallClockMillis());
            });
  }
}
