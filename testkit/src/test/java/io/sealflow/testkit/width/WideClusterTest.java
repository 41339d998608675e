package io.sealflow.testkit.width;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.agent.NodeMessages.ReportBatch;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedProcess;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.feed.FeedServer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits on simulated latency and on the frames of each process, in a cluster with many shards.
 * Latency includes up to one tick until a producer's next mark. docs/scaling.md has the command for
 * 999 nodes.
 */
class WideClusterTest {
  private static final Logger LOGGER = LoggerFactory.getLogger(WideClusterTest.class);
  private static final int SHARD_COUNT = Integer.getInteger("sealflow.shardCount", 120);
  private static final int INGEST_NODES_PER_ZONE =
      Integer.getInteger("sealflow.ingestNodesPerZone", 3);
  private static final int PRODUCERS_PER_INGEST_NODE = 3;
  private static final int MAX_LOST_NODES_PER_ROLE = 5;
  private static final Duration PHASE = Duration.ofMillis(2 * WidePipeline.PERIOD_MILLIS);

  private final Simulation simulation = new Simulation(Long.getLong("sealflow.seed", 1));

  @Test
  void sealedOutputDoesNotWaitForThePeriodOrForLostNodes() {
    WideCluster cluster = startCluster(WidePipeline.SEALED, createWideSize());
    checkPhase(cluster, 400, 1_800);
    stopNodesOfOneZone(cluster, NodeRole.INGEST);
    stopNodesOfOneZone(cluster, NodeRole.WORKER);
    checkPhase(cluster, 700, 2_600);
    cluster.finishAndVerify();
  }

  @Test
  void unsealedOutputWaitsForTheSquareRootOfThePeriod() {
    WideCluster cluster = startCluster(WidePipeline.ARRIVAL, createWideSize());
    checkPhase(cluster, 400, 3_000);
    cluster.finishAndVerify();
  }

  /** With one peer for each tick, 12 shards have the period of 240. */
  @Test
  void secondStageDoesNotWaitForThePeriod() {
    WideCluster cluster = startCluster(WidePipeline.CHAINED, new WideCluster.Size(12, 12, 36, 1));
    checkPhase(cluster, 400, 1_200);
    cluster.finishAndVerify();
  }

  /** Both replicas that a commit needs have to leave a silent server, and then follow the rolls. */
  @Test
  void readersLeaveLostServersOfTwoZonesWithinTwoRounds() {
    WideCluster cluster = startCluster(WidePipeline.SEALED, new WideCluster.Size(9, 9, 27, 1));
    cluster.getNodes(NodeRole.INGEST).get(3).losePower();
    cluster.getNodes(NodeRole.INGEST).get(16).losePower();
    checkPhase(cluster, 2_500, 1_200);
    checkPhase(cluster, 700, 1_200);
    checkPhase(cluster, 700, 1_200);
    cluster.finishAndVerify();
  }

  /** The balancer of a large cluster moves some log in every zone at any time. */
  @Test
  void sealedOutputDoesNotWaitForThePeriodWhileLogsMove() {
    WideCluster cluster = startCluster(WidePipeline.SEALED, new WideCluster.Size(9, 9, 108, 1));
    List<SimulatedNode> nodes = cluster.getNodes(NodeRole.INGEST);
    for (int index = 0; index < 2 * nodes.size(); index++) {
      SimulatedNode node = nodes.get(index % nodes.size());
      Duration delay = PHASE.multipliedBy(2L * index).dividedBy(nodes.size());
      simulation.schedule(delay, () -> cluster.setDraining(node, true));
      simulation.schedule(delay.plusMillis(2_500), () -> cluster.setDraining(node, false));
    }
    for (int phase = 0; phase < 4; phase++) {
      checkPhase(cluster, 550, 20_000);
    }
    cluster.finishAndVerify();
  }

  /** If every replica reported with every heartbeat, a producer would cause 660 bytes a second. */
  @Test
  void replicasOfManyProducersReportInRotation() {
    int producerCount = 1_000;
    WideCluster cluster =
        startCluster(
            WidePipeline.SEALED,
            new WideCluster.Size(2, 12, producerCount, FeedServer.DEFAULT_PEERS_PER_TICK));
    stopNodesOfOneZone(cluster, NodeRole.INGEST);
    checkPhase(cluster, 700, 5_000);
    long reportBytes =
        cluster
            .getMeter()
            .getMaxByteCount(cluster.getNodes(NodeRole.CONTROLLER), ReportBatch.class);
    assertThat(reportBytes / PHASE.toSeconds() / producerCount).isLessThan(450);
    cluster.finishAndVerify();
  }

  private static WideCluster.Size createWideSize() {
    return new WideCluster.Size(
        SHARD_COUNT,
        INGEST_NODES_PER_ZONE,
        PRODUCERS_PER_INGEST_NODE * INGEST_NODES_PER_ZONE,
        FeedServer.DEFAULT_PEERS_PER_TICK);
  }

  private WideCluster startCluster(WidePipeline pipeline, WideCluster.Size size) {
    LOGGER.info("{} with {}", pipeline, size);
    WideCluster cluster = new WideCluster(simulation, pipeline, size);
    simulation.runFor(PHASE);
    return cluster;
  }

  /** Stops nodes of the zone whose replicas a consumer prefers. */
  private static void stopNodesOfOneZone(WideCluster cluster, NodeRole role) {
    List<SimulatedNode> nodes = cluster.getNodes(role);
    String zone = nodes.getFirst().getSpec().zone();
    List<SimulatedNode> zoneNodes =
        nodes.stream().filter(node -> node.getSpec().zone().equals(zone)).toList();
    int lostCount = Math.min(MAX_LOST_NODES_PER_ROLE, zoneNodes.size() / 3);
    for (int index = 1; index <= lostCount; index++) {
      zoneNodes.get(index * zoneNodes.size() / lostCount - 1).losePower();
    }
  }

  private static void checkPhase(WideCluster cluster, long maxLatencyMillis, long maxFrameRate) {
    Histogram latencyMillis = cluster.measure(PHASE);
    LOGGER.info(
        "Latency p50 {} ms, maximum {} ms",
        latencyMillis.getValueAtPercentile(50),
        latencyMillis.getMaxValue());
    Map<String, List<? extends SimulatedProcess>> processesByRole = new TreeMap<>();
    for (NodeRole role : List.of(NodeRole.CONTROLLER, NodeRole.INGEST, NodeRole.WORKER)) {
      processesByRole.put(role.name(), cluster.getNodes(role));
    }
    processesByRole.put("CONSUMER", List.of(cluster.getConsumerProcess()));
    processesByRole.forEach(
        (role, processes) -> {
          long frameRate = cluster.getMeter().getMaxFrameCount(processes) / PHASE.toSeconds();
          String types = cluster.getMeter().describeTypes(processes, (double) PHASE.toSeconds());
          LOGGER.info("{}: {} frames/s;{}", role, frameRate, types);
          assertThat(frameRate).as("frames/s of %s:%s", role, types).isLessThan(maxFrameRate);
        });
    assertThat(cluster.getOverdueCount(maxLatencyMillis)).as("overdue results").isZero();
    assertThat(latencyMillis.getTotalCount()).isPositive();
    assertThat(latencyMillis.getMaxValue()).isLessThan(maxLatencyMillis);
  }
}
