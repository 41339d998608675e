package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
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
}
