package io.sealflow.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The nodes of one machine share its clock, so they must not outvote the other machines. */
class ClusterClockTest {
  private static final int MACHINE_COUNT = 3;
  private static final int FAST_MACHINE = 2;
  private static final long SKEW_MILLIS = Duration.ofHours(20).toMillis();

  /** What tells the machines apart in the cluster file. */
  enum Naming {
    HOST_AND_ZONE,
    HOST,
    /** Each node is a container with a host name of its own. */
    ZONE
  }

  private final EventLoop loop = new Simulation(1).addClient().getLoop();
  private final List<NodeRecord> nodes = new ArrayList<>();

  @ParameterizedTest
  @EnumSource
  void oneFastMachineNeverAdvancesTheTime(Naming naming) {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      nodes.clear();
      for (int machine = 0; machine < MACHINE_COUNT; machine++) {
        // One other machine may be down.
        for (int count = random.nextInt(machine == 0 ? 0 : 1, 8); count > 0; count--) {
          addNode(naming, machine);
        }
      }
      ClusterClock clock = createClock();
      Collections.shuffle(nodes, random);

      for (NodeRecord node : nodes) {
        reportClock(clock, node);
        assertThat(clock.getClosableMillis())
            .as("seed %d", seed)
            .isLessThanOrEqualTo(loop.getWallClockMillis());
      }

      assertThat(clock.findTimeMillis()).as("seed %d", seed).hasValue(loop.getWallClockMillis());
    }
  }

  @Test
  void singleMachineSetsTheTime() {
    addNode(Naming.HOST_AND_ZONE, 0);
    ClusterClock clock = createClock();

    reportClock(clock, nodes.getFirst());

    assertThat(clock.findTimeMillis()).hasValue(loop.getWallClockMillis());
  }

  @ParameterizedTest
  @EnumSource
  void twoControllersOfOneMachineSetTheTimeWhileTheThirdIsDown(Naming naming) {
    addNode(naming, 0, NodeRole.CONTROLLER, true);
    addNode(naming, 0, NodeRole.CONTROLLER, true);
    addNode(naming, 1, NodeRole.CONTROLLER, false);
    ClusterClock clock = createClock();

    nodes.subList(0, 2).forEach(node -> reportClock(clock, node));

    assertThat(clock.findTimeMillis()).hasValue(loop.getWallClockMillis());
  }

  @Test
  void leaderWaitsForAControllerThatIsNotYetRecordedAsLive() {
    addNode(Naming.HOST_AND_ZONE, FAST_MACHINE, NodeRole.CONTROLLER, true);
    addNode(Naming.HOST_AND_ZONE, 0, NodeRole.CONTROLLER, false);
    addNode(Naming.HOST_AND_ZONE, 1, NodeRole.CONTROLLER, false);
    ClusterClock clock = createClock();

    reportClock(clock, nodes.getFirst());

    assertThat(clock.findTimeMillis()).isEmpty();
  }

  private void addNode(Naming naming, int machine) {
    addNode(naming, machine, NodeRole.WORKER, true);
  }

  private void addNode(Naming naming, int machine, NodeRole role, boolean isLive) {
    int id = nodes.size() * MACHINE_COUNT + machine;
    String zone = naming == Naming.HOST ? "zone" : "zone-" + machine;
    String host = "host-" + (naming == Naming.ZONE ? id : machine);
    NodeSpec spec = new NodeSpec(id, "node-" + id, zone, host, 0, 0, Set.of(role));
    nodes.add(new NodeRecord(spec, 1, isLive, false, 0));
  }

  private ClusterClock createClock() {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.installSnapshot(
        new MetadataSnapshot(
            1,
            nodes.stream().map(node -> new MetadataSnapshot.Entry(1, node)).toList(),
            0,
            List.of(),
            List.of()));
    return new ClusterClock(loop, metadata);
  }

  private void reportClock(ClusterClock clock, NodeRecord node) {
    int id = node.spec().id();
    clock.recordReport(
        id, loop.getWallClockMillis() + (id % MACHINE_COUNT == FAST_MACHINE ? SKEW_MILLIS : 0));
  }
}
