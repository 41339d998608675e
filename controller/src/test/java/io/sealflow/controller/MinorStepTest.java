package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Prompt stages wait for each millisecond of the source, and the others for each minute. */
class MinorStepTest {
  private static final SealSpec BASE = SimulatedControlPlane.TIMED_SEAL;
  private static final SealSpec SEAL =
      new SealSpec(BASE.keyFields(), BASE.timeField(), 1, 1, null, 60_000);

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private Producer leading;
  private Producer lagging;

  @BeforeEach
  void sealFirstTime() {
    cluster.deploy(
        SimulatedControlPlane.createTopology(SEAL, 2, Source.NO_TIMEOUT, 1, Sink.UNTIL_CONSUMED));
    leading = cluster.openProducer("0");
    lagging = cluster.openProducer("1");
    cluster.waitFor(leading.seal(10));
    sealAndWait(10);
    leading.seal(120_000);
  }

  @Test
  void eachMarkBecomesAMinorStepWithin50Milliseconds() {
    for (long time = 20; time <= 100; time += 10) {
      SealStep step = sealAndWait(time);
      assertThat(step.isMinor()).isTrue();
      assertThat(step.advances().getFirst().region()).isEqualTo(SealMap.ofAllKeys(time));
    }
  }

  @Test
  void majorStepRepeatsTheRegionAndThePositionsOfMinorOnes() {
    sealAndWait(20);
    assertThat(sealAndWait(30).getOffsets(0)[0]).isZero();
    assertThat(cluster.getMetadata().getClosure(0).awaitsMajorStep()).isTrue();

    cluster.runForSeconds(1);

    ClusterMetadata metadata = cluster.getMetadata();
    SealStep step = metadata.getStep(metadata.getLastStep());
    assertThat(step.isMinor()).isFalse();
    assertThat(step.advances().getFirst().region()).isEqualTo(SealMap.ofAllKeys(30));
    assertThat(step.getOffsets(0)).hasSize(2).isEqualTo(metadata.getClosure(0).offsets());
    assertThat(metadata.getClosure(0).awaitsMajorStep()).isFalse();
  }

  @Test
  void stepThatClosesAWindowIsMajorAtOnce() {
    assertThat(List.of(sealAndWait(59_999), sealAndWait(60_000), sealAndWait(60_001)))
        .map(SealStep::isMinor)
        .containsExactly(true, false, true);
  }

  /** Returns the last step 50 ms after the lagging producer has sealed {@code time}. */
  private SealStep sealAndWait(long time) {
    cluster.waitFor(lagging.seal(time));
    cluster.simulation.runFor(Duration.ofMillis(50));
    ClusterMetadata metadata = cluster.getMetadata();
    assertThat(metadata.getClosure(0).region().getMinTime()).isEqualTo(time);
    return metadata.getStep(metadata.getLastStep());
  }
}
