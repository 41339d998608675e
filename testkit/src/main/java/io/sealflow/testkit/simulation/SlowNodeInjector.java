package io.sealflow.testkit.simulation;

import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows one node of each zone for 2 to 12 s, by its processor, its disk or its network, and makes
 * all producers send bursts meanwhile. Readers then change their servers, and logs and shards move.
 */
final class SlowNodeInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeInjector.class);
  private static final int MAX_START_MILLIS = 3000;
  private static final int MAX_BURST_OPERATION_COUNT = 20;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Workload workload;

  SlowNodeInjector(Simulation simulation, Workload workload) {
    this.simulation = simulation;
    this.workload = workload;
    random = simulation.getRandom();
  }

  /** Returns the simulated time at which all nodes have their normal speed again. */
  long scheduleFaults() {
    Duration lastEnd = Duration.ZERO;
    for (List<SimulatedNode> zone :
        simulation.getNodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.getSpec().zone(), TreeMap::new, Collectors.toList()))
            .values()) {
      SimulatedNode node = zone.get(random.nextInt(zone.size()));
      Duration start = Duration.ofMillis(random.nextInt(MAX_START_MILLIS));
      Duration duration = Duration.ofMillis(random.nextInt(2000, 12_000));
      simulation.schedule(start, () -> simulation.schedule(duration, slowDown(node)));
      simulation.schedule(
          start.plusMillis(random.nextLong(duration.toMillis())),
          () -> workload.generateBurst(random.nextInt(MAX_BURST_OPERATION_COUNT)));
      lastEnd = lastEnd.compareTo(start.plus(duration)) < 0 ? start.plus(duration) : lastEnd;
    }
    return simulation.getElapsedNanos() + lastEnd.toNanos();
  }

  /** Returns the action that restores the node's speed. */
  private Runnable slowDown(SimulatedNode node) {
    return switch (random.nextInt(3)) {
      case 0 -> {
        LOGGER.debug("Slowing the processor of {}", node);
        node.setTaskCost(Duration.ofNanos(random.nextLong(100_000, 2_000_000)));
        yield () -> node.setTaskCost(Duration.ZERO);
      }
      case 1 -> {
        LOGGER.debug("Slowing the disk of {}", node);
        node.getDisk()
            .setSyncLatency(Duration.ofMillis(20), Duration.ofMillis(random.nextInt(50, 2000)));
        yield () -> FaultInjector.restoreSyncLatency(node.getDisk());
      }
      default -> {
        LOGGER.debug("Slowing the links of {}", node);
        setBandwidth(node, random.nextLong(5_000, 100_000));
        yield () -> setBandwidth(node, Long.MAX_VALUE);
      }
    };
  }

  private void setBandwidth(SimulatedNode node, long bytesPerSecond) {
    SimulatedNetwork network = simulation.getNetwork();
    for (SimulatedNode peer : simulation.getNodes()) {
      if (!peer.equals(node)) {
        network.setBandwidth(node.getAddress(), peer.getAddress(), bytesPerSecond);
        network.setBandwidth(peer.getAddress(), node.getAddress(), bytesPerSecond);
      }
    }
  }
}
