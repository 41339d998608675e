package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scale of the timeouts on node 0, in a simulation of three controllers. */
class ControllerLinksTest {
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  private final Simulation simulation = new Simulation(1);
  private final Map<Integer, ControllerLinks> links = new HashMap<>();

  @BeforeEach
  void startControllers() {
    List<Integer> nodeIds = List.of(0, 1, 2);
    for (int nodeId : nodeIds) {
      simulation.addNode(
          nodeId,
          NodeRole.CONTROLLER,
          context -> {
            links.put(nodeId, new ControllerLinks(context, nodeIds));
            links.get(nodeId).start();
          });
    }
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(getTimeout()).isEqualTo(TIMEOUT);
  }

  @Test
  void followsTheRoundTripInBothDirections() {
    simulation.getNetwork().setDelay(0, 1, Duration.ofMillis(800));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(getTimeout()).isBetween(Duration.ofMillis(1900), Duration.ofMillis(2100));
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getTimeout()).isEqualTo(TIMEOUT);
  }

  @Test
  void toleratesTheRepetitionOfAStall() {
    pauseNode(Duration.ofMillis(900));
    assertThat(getTimeout()).isGreaterThan(Duration.ofMillis(700));
  }

  @Test
  void failsOverAsFastAfterALongPause() {
    pauseNode(Duration.ofSeconds(5));
    assertThat(getTimeout()).isEqualTo(TIMEOUT);
  }

  @Test
  void givesASilentControllerTenSeconds() {
    simulation.getNetwork().isolate(1);
    simulation.runFor(Duration.ofSeconds(9));
    assertThat(links.get(0).isGone(1)).isFalse();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(links.get(0).isGone(1)).isTrue();
    assertThat(links.get(0).isGone(2)).isFalse();
  }

  @Test
  void tellsAnEndedProcessFromASilentOneAtOnce() {
    simulation.getNode(1).crash();
    simulation.getNetwork().isolate(2);
    simulation.runFor(Duration.ofMillis(60));
    assertThat(links.get(0).hasEnded(1)).isTrue();
    assertThat(links.get(0).hasEnded(2)).isFalse();
    simulation.getNode(1).restart();
    simulation.runFor(Duration.ofMillis(60));
    assertThat(links.get(0).hasEnded(1)).isFalse();
  }

  private void pauseNode(Duration duration) {
    simulation.getNode(1).pause();
    simulation.runFor(duration);
    simulation.getNode(1).resume();
    simulation.runFor(Duration.ofMillis(1500));
  }

  private Duration getTimeout() {
    return links.get(0).scaleTimeout(TIMEOUT);
  }
}
