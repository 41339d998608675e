package io.sealflow.controller.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.ratis.SimulatedRaftServer.Log;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restarts, old disks and changes of the set of controllers, in virtual time. */
class ControllerSimulationTest {
  private static final int MAX_NODE_COUNT = 8;
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("sealflow.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Integer.getInteger("sealflow.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void losesNoCommandWhileControllersFailAndChange(long seed) {
    SimulatedControllers group = new SimulatedControllers(seed, seed % 4 == 0 ? 5 : 3);
    RandomGenerator random = group.simulation.getRandom();
    group.simulation.getNetwork().setFaults(0.02, 0.02, 0.02);
    group.waitUntilSettled();
    int lossyId = random.nextInt(3);
    group.outdatedFileIds.add((lossyId + 1) % 3);
    List<List<Log>> oldDisks = new ArrayList<>(List.of(List.of()));
    for (int round = 0; round < 80; round++) {
      oldDisks.add(group.copyDisk(lossyId));
      if (random.nextInt(6) == 0) {
        group.restartWithDisk(lossyId, oldDisks.get(random.nextInt(oldDisks.size())));
      }
      injectFault(group, random);
      group.simulation.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 200 : 2500)));
    }
    restoreMembers(group);
    group.waitUntilSettled();
    assertThat(group.getCommittedSet().members()).hasSizeGreaterThanOrEqualTo(3);
  }

  private static void injectFault(SimulatedControllers group, RandomGenerator random) {
    int nodeId = random.nextInt(group.declaredNodes.size());
    SimulatedNode node = group.simulation.getNode(nodeId);
    switch (random.nextInt(14)) {
      case 0, 1 -> node.restart();
      case 2 -> node.crash();
      case 3 -> group.isolateNode(nodeId);
      case 4 -> node.pause();
      case 5 -> group.simulation.getNodes().forEach(SimulatedNode::restart);
      case 6 -> {
        if (group.declaredNodes.size() < MAX_NODE_COUNT) {
          group.addController();
        }
      }
      case 7, 8 -> group.drainingIds.add(nodeId);
      case 9 -> group.drainingIds.remove(nodeId);
      default -> restoreMembers(group);
    }
  }

  /** Leaves the former members as they are, because nothing may depend on them. */
  private static void restoreMembers(SimulatedControllers group) {
    group.healNetwork();
    for (SimulatedNode node : group.simulation.getNodes()) {
      if (node.isPaused()) {
        node.resume();
      }
      if (!node.isRunning()
          && !(group.getCommittedSet().formerIds().contains(node.getAddress())
              && group.drainingIds.contains(node.getAddress()))) {
        node.restart();
      }
    }
  }

  @Test
  void fiveControllersSurviveARestartBesideASilentLeader() {
    SimulatedControllers group = new SimulatedControllers(1, 3);
    group.waitUntilSettled();
    group.addController();
    group.addController();
    group.waitUntilSettled();
    int leaderId = group.getLeaderId();
    group.simulation.getNode(leaderId).pause();
    group.restartWithDisk((leaderId + 1) % 5, List.of());

    assertThat(group.commitsWithin(ELECTION_TIMEOUT)).isTrue();
  }

  @Test
  void aDrainedControllerStaysUntilThreeOthersVote() {
    SimulatedControllers group = new SimulatedControllers(1, 3);
    group.waitUntilSettled();
    int leaderId = group.getLeaderId();
    group.drainingIds.add(leaderId);
    group.waitUntilSettled();
    assertThat(group.getCommittedSet().getMemberIds()).containsExactly(0, 1, 2);

    group.addController();
    group.waitUntilSettled();
    assertThat(group.getCommittedSet().getMemberIds()).hasSize(3).doesNotContain(leaderId);
  }

  @Test
  void aDiskFromBeforeAllChangesFoundsNoGroupWithTheRemovedControllers() {
    SimulatedControllers group = new SimulatedControllers(1, 3);
    group.waitUntilSettled();
    List<Log> oldDisk = group.copyDisk(0);
    for (int removedId : List.of(1, 2)) {
      group.simulation.getNode(removedId).crash();
      group.addController();
      group.drainingIds.add(removedId);
      group.waitUntilSettled();
    }
    group.simulation.getNodes().forEach(SimulatedNode::crash);
    group.restartWithDisk(0, oldDisk);
    List.of(1, 2).forEach(nodeId -> group.simulation.getNode(nodeId).restart());
    assertThat(group.commitsWithin(Duration.ofSeconds(30))).isFalse();

    List.of(1, 2).forEach(nodeId -> group.simulation.getNode(nodeId).crash());
    List.of(3, 4).forEach(nodeId -> group.simulation.getNode(nodeId).restart());
    group.waitUntilSettled();
    assertThat(group.getCommittedSet().getMemberIds()).containsExactly(0, 3, 4);
  }

  @Test
  void oneControllerGrowsToThreeAndThenToleratesItsOldDisk() {
    SimulatedControllers group = new SimulatedControllers(1, 1);
    group.waitUntilSettled();
    List<Log> oldDisk = group.copyDisk(0);
    group.addController();
    group.addController();
    group.waitUntilSettled();
    group.restartWithDisk(0, oldDisk);

    group.waitUntilSettled();
    assertThat(group.getCommittedSet().getMemberIds()).containsExactly(0, 1, 2);
  }
}
