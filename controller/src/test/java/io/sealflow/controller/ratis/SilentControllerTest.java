package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.ratis.SimulatedRaftServer.Log;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One of three controllers restarts while another is silent, and is still a voter. */
class SilentControllerTest {
  private static final Duration FOUNDING_TIMEOUT = Duration.ofSeconds(10);

  @ParameterizedTest
  @CsvSource({"0,1,0", "0,1,4", "1,0,0", "1,0,4", "1,2,0", "1,2,4"})
  void theTwoOthersFoundAGroup(int silentOffset, int restartedOffset, int delaySeconds) {
    SimulatedControllers group = startGroup(1);
    int leaderId = group.getLeaderId();
    SimulatedNode silentNode = group.simulation.getNode((leaderId + silentOffset) % 3);
    SimulatedNode restartedNode = group.simulation.getNode((leaderId + restartedOffset) % 3);
    silentNode.pause();
    group.simulation.runFor(Duration.ofSeconds(delaySeconds));
    restartedNode.crash();
    group.simulation.runFor(Duration.ofSeconds(3));
    // The second start needs the votes that the first has written again.
    restartedNode.restart();
    group.simulation.runFor(Duration.ofMillis(1));
    restartedNode.restart();

    assertThat(group.commitsWithin(FOUNDING_TIMEOUT)).isTrue();
    silentNode.resume();
    group.waitUntilSettled();
  }

  @Test
  void anOldDiskOfTheSameSessionFoundsNoGroup() {
    SimulatedControllers group = startGroup(1);
    int leaderId = group.getLeaderId();
    int lossyId = (leaderId + 1) % 3;
    List<Log> oldDisk = group.copyDisk(lossyId);
    group.isolateNode((leaderId + 2) % 3);
    assertThat(group.commitsWithin(Duration.ofSeconds(3))).isTrue();
    group.simulation.getNode(leaderId).pause();
    group.healNetwork();
    group.restartWithDisk(lossyId, oldDisk);

    assertThat(group.commitsWithin(FOUNDING_TIMEOUT)).isFalse();
    group.simulation.getNode(leaderId).resume();
    group.waitUntilSettled();
  }

  /** The faults last long enough for a silence to be noticed, but mostly not for a removal. */
  @ParameterizedTest
  @MethodSource("io.sealflow.controller.ratis.ControllerSimulationTest#listSeeds")
  void losesNoCommandWhileTheSilentControllerChanges(long seed) {
    SimulatedControllers group = startGroup(seed);
    RandomGenerator random = group.simulation.getRandom();
    group.simulation.getNetwork().setFaults(0.02, 0.02, 0.02);
    int lossyId = random.nextInt(3);
    List<List<Log>> oldDisks = new ArrayList<>();
    for (int round = 0; round < 40; round++) {
      oldDisks.addFirst(group.copyDisk(lossyId));
      group.healNetwork();
      if (random.nextInt(3) > 0) {
        group.isolateNode(random.nextInt(3));
      }
      int nodeId = random.nextInt(6);
      if (nodeId == lossyId && random.nextBoolean()) {
        group.restartWithDisk(nodeId, oldDisks.get(Math.min(round, random.nextInt(3))));
      } else if (nodeId < 3) {
        group.simulation.getNode(nodeId).restart();
      }
      group.simulation.runFor(
          Duration.ofMillis(random.nextInt(random.nextBoolean() ? 3000 : 7000)));
    }
    group.healNetwork();
    group.waitUntilSettled();
  }

  private static SimulatedControllers startGroup(long seed) {
    SimulatedControllers group = new SimulatedControllers(seed, 3);
    group.waitUntilSettled();
    assertThat(group.commitsWithin(FOUNDING_TIMEOUT)).isTrue();
    return group;
  }
}
