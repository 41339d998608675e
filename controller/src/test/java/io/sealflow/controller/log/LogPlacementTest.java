package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Twelve busy logs on nine ingest nodes; a node's zone is its id modulo 3. */
class LogPlacementTest {
  private static final List<Integer> FIRST_ZONE = List.of(0, 3, 6);

  private final LogCluster cluster = new LogCluster(7, 9);

  @BeforeEach
  void startProducers() {
    startProducers(cluster, 12);
    assertThat(IntStream.range(0, 9).map(this::countOpenSegments)).containsOnly(4);
  }

  private static void startProducers(LogCluster cluster, int producerCount) {
    for (int index = 0; index < producerCount; index++) {
      SimulatedClient process = cluster.simulation.addClient();
      Producer producer =
          cluster.openProducer(process, ProducerOptions.of(LogCluster.SOURCE, "producer-" + index));
      AtomicLong sealedTime = new AtomicLong();
      process
          .getLoop()
          .scheduleRepeating(
              Duration.ofMillis(500), () -> producer.seal(sealedTime.addAndGet(100)));
    }
    cluster.runFor(2000);
  }

  @Test
  void movesNothingOutOfALostZoneAndKeepsItsLogsSpreadWhenItReturns() {
    FIRST_ZONE.forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    cluster.runFor(90_000);
    assertThat(getSegments())
        .allMatch(segment -> countZones(segment) == 3 && segment.replicas().size() == 3);

    for (int nodeId : FIRST_ZONE) {
      cluster.simulation.getNode(nodeId).restart();
      cluster.runFor(4000);
      assertThat(countOpenSegments(nodeId)).isBetween(3, 5);
    }
    for (WrittenLog log : cluster.getMetadata().getWrittenLogs()) {
      cluster.runUntil(
          () ->
              cluster.hasCurrentReplicas(log.id())
                  && cluster.isFullyReplicated(log.id(), log.baseOffset()));
    }
  }

  @Test
  void keepsEveryLogOnItsNodesAfterAPowerLoss() {
    List<List<Integer>> nodeIds =
        getSegments().stream().map(Segment::getNodeIds).distinct().toList();
    cluster.runFor(20_000);
    cluster.simulation.getNodes().forEach(SimulatedNode::losePower);
    cluster.runFor(5000);
    for (SimulatedNode node : List.copyOf(cluster.simulation.getNodes()).reversed()) {
      node.restart();
      cluster.runFor(300);
    }
    cluster.runUntil(
        () ->
            cluster.getMetadata().getWrittenLogs().stream()
                .allMatch(log -> cluster.hasCurrentReplicas(log.id())));
    assertThat(getSegments()).allMatch(segment -> nodeIds.contains(segment.getNodeIds()));
  }

  @Test
  void movesOutOfAZoneThatStaysDown() {
    FIRST_ZONE.forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    cluster.runFor(290_000);
    assertThat(getSegments()).allMatch(segment -> countLiveNodes(segment) == 2);
    // A new controller leader starts the timeout again.
    cluster.simulation.runUntil(
        () -> cluster.hasCurrentReplicas(LogCluster.FIRST_LOG), Duration.ofSeconds(320));
    cluster.runFor(20_000);
    assertThat(getSegments()).allMatch(segment -> countLiveNodes(segment) == 3);
  }

  @Test
  void closedSegmentsReturnToAZoneAfterALongOutage() {
    FIRST_ZONE.forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());

    cluster.runFor(360_000);
    assertThat(getSegments()).allMatch(segment -> countZones(segment) == 2);

    FIRST_ZONE.forEach(nodeId -> cluster.simulation.getNode(nodeId).restart());
    cluster.runFor(60_000);

    assertThat(getSegments())
        .anyMatch(Segment::hasEnd)
        .allMatch(segment -> countZones(segment) == 3 && segment.replicas().size() == 3);
  }

  @Test
  void restoresTwoCopiesAtOnceWhenASecondReplicaFails() {
    FIRST_ZONE.forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    cluster.runFor(20_000);
    cluster.simulation.getNode(1).crash();
    cluster.runFor(20_000);
    assertThat(getSegments()).allMatch(segment -> countLiveNodes(segment) == 2);
  }

  @Test
  void aSlowNodeHandsOverLogsUntilItsLoadIsNormalAndDoesNotGetThemBack() {
    cluster.runFor(90_000);
    cluster.busyShare = nodeId -> countOpenSegments(nodeId) * (nodeId == 0 ? 0.26 : 0.1);
    cluster.runFor(60_000);
    assertThat(FIRST_ZONE.stream().map(this::countOpenSegments)).containsExactly(2, 5, 5);
    List<Segment> segments = getSegments();
    cluster.runFor(60_000);
    assertThat(getSegments()).isEqualTo(segments);
  }

  @Test
  void evensOutLoadsThatAreNotHighAndThenLeavesTheCountsUnequal() {
    cluster.runFor(90_000);
    cluster.busyShare = nodeId -> countOpenSegments(nodeId) * (nodeId == 0 ? 0.15 : 0.04);
    cluster.runFor(40_000);
    assertThat(countOpenSegments(0)).isEqualTo(2);
    List<Segment> segments = getSegments();
    cluster.runFor(120_000);
    assertThat(getSegments()).isEqualTo(segments);
  }

  @Test
  void relievesASaturatedNodeSoonAfterTheFirstStartAlthoughTheOthersAreBusy() {
    cluster.busyShare = nodeId -> countOpenSegments(nodeId) * (nodeId == 0 ? 0.25 : 0.15);
    cluster.runFor(30_000);
    assertThat(countOpenSegments(0)).isEqualTo(3);
  }

  @Test
  void oneFastNodeRelievesTwoSaturatedOnes() {
    cluster.busyShare = nodeId -> countOpenSegments(nodeId) * (nodeId == 6 ? 0.08 : 0.24);
    cluster.runFor(90_000);
    assertThat(countOpenSegments(6)).isGreaterThanOrEqualTo(6);
  }

  @Test
  void relievesAllNodesThatDelayTheirReadersAtOnceAlthoughTheirLoopsAreIdle() {
    cluster.runFor(20_000);
    List<Integer> slowNodeIds = List.of(0, 3, 4, 8);
    cluster.busyShare = nodeId -> countOpenSegments(nodeId) * 0.02;
    cluster.isDelayingReaders = slowNodeIds::contains;

    cluster.runFor(12_000);

    assertThat(slowNodeIds).allMatch(nodeId -> countOpenSegments(nodeId) <= 2);
  }

  @Test
  void dividesTheBacklogOnceAmongNodesThatStartInTurn() {
    LogCluster small = new LogCluster(7, 3);
    startProducers(small, 12);
    small.isDelayingReaders = nodeId -> nodeId < 3;
    small.runFor(40_000);

    for (int index = 0; index < 9; index++) {
      small.addIngestNode();
      small.runFor(400);
    }
    small.runFor(10_000);

    List<Segment> firstSegments =
        small.getMetadata().getWrittenLogs().stream().map(log -> log.findSegment(0)).toList();
    assertThat(IntStream.range(3, 12))
        .extracting(
            nodeId ->
                firstSegments.stream().filter(segment -> segment.indexOfNode(nodeId) >= 0).count())
        .containsOnly(3L);
  }

  @Test
  void addedNodesKeepTheirLogsUntilTheCatchUpPeriodEnds() {
    LogCluster small = new LogCluster(7, 3);
    startProducers(small, 12);
    small.isDelayingReaders = nodeId -> nodeId < 3;
    small.runFor(40_000);
    IntStream.range(0, 9).forEach(_ -> small.addIngestNode());
    small.runFor(10_000);
    IntToLongFunction countLogs =
        nodeId ->
            small.getMetadata().getWrittenLogs().stream()
                .filter(log -> log.segments().getLast().indexOfNode(nodeId) >= 0)
                .count();

    small.isDelayingReaders = nodeId -> nodeId == 3;
    small.runFor(30_000);
    assertThat(IntStream.range(0, 12).mapToLong(countLogs)).containsOnly(3L);

    small.runFor(70_000);
    assertThat(countLogs.applyAsLong(3)).isLessThan(3);
  }

  @Test
  void spreadsTheClosedSegmentsOfALostNodeLikeItsLogs() {
    cluster.simulation.getNode(0).crash();
    cluster.runFor(40_000);

    assertThat(FIRST_ZONE)
        .extracting(
            nodeId ->
                getSegments().stream()
                    .filter(segment -> segment.hasEnd() && segment.indexOfNode(nodeId) >= 0)
                    .count())
        .containsExactly(0L, 2L, 2L);
  }

  @Test
  void givesTheLogsOfALostNodeToNoNodeThatWasJustRelieved() {
    cluster.busyShare = nodeId -> countOpenSegments(nodeId) * (nodeId == 0 ? 0.26 : 0.05);
    cluster.runFor(60_000);
    assertThat(countOpenSegments(0)).isLessThanOrEqualTo(2);
    int relievedCount = countOpenSegments(0);

    cluster.simulation.getNode(3).crash();
    cluster.runFor(5000);

    assertThat(countOpenSegments(6)).isEqualTo(12 - relievedCount);
  }

  @Test
  void aWideZoneRelievesOnlyItsBusiestNodesAndRationsTheMoves() {
    int nodeCount = 3 * 32;
    int busyNodeCount = 3 * 12;
    int logsPerNode = 8;
    LogCluster wide = new LogCluster(7, nodeCount);
    startProducers(wide, logsPerNode * nodeCount / 3);
    // The loads do not depend on the logs, like those of relays and of slow machines.
    wide.busyShare = nodeId -> nodeId < busyNodeCount ? 0.95 : nodeId % 4 == 0 ? 0.3 : 0.6;

    wide.simulation.runFor(Duration.ofSeconds(30));

    int[] lostCounts = new int[nodeCount];
    Arrays.fill(lostCounts, logsPerNode);
    wide.getMetadata().getWrittenLogs().stream()
        .flatMap(log -> log.getOpenSegment().getNodeIds().stream())
        .forEach(nodeId -> lostCounts[nodeId]--);
    assertThat(Arrays.stream(lostCounts, busyNodeCount, nodeCount)).allMatch(count -> count <= 0);
    assertThat(Arrays.stream(lostCounts, 0, busyNodeCount).sum()).isBetween(3 * 16, 3 * 48);
  }

  @Test
  void movesNothingWhileAllNodesDelayTheirReaders() {
    List<Segment> segments = getSegments();
    cluster.isDelayingReaders = _ -> true;
    cluster.runFor(60_000);
    assertThat(getSegments()).isEqualTo(segments);
  }

  @Test
  void movesNothingInAZoneWhoseNodesAreAllBusy() {
    List<Segment> segments = getSegments();
    cluster.busyShare = nodeId -> nodeId == 6 ? 0.55 : 0.99;
    cluster.runFor(60_000);
    assertThat(getSegments()).isEqualTo(segments);
  }

  @Test
  void spreadsNewLogsOverAZoneWhoseNodesAreAllBusy() {
    cluster.busyShare = nodeId -> nodeId == 6 ? 0.65 : 0.75;
    cluster.runFor(12_000);

    SimulatedClient process = cluster.simulation.addClient();
    SealflowClient client = cluster.connect(process);
    for (int index = 0; index < 12; index++) {
      cluster.await(client.openProducer(ProducerOptions.of(LogCluster.SOURCE, "new-" + index)));
    }

    assertThat(FIRST_ZONE.stream().map(this::countOpenSegments)).containsOnly(8);
  }

  @Test
  void rollsOntoNoNodeThatHasFailedButIsNotDownYet() {
    cluster.simulation.getNode(3).crash();
    cluster.runFor(300);
    cluster.simulation.getNode(0).crash();
    for (int tick = 0; tick < 60; tick++) {
      cluster.runFor(100);
      assertThat(getSegments())
          .filteredOn(segment -> segment.number() > 1)
          .allMatch(segment -> segment.indexOfNode(6) >= 0 || segment.indexOfNode(3) < 0);
    }
    assertThat(countOpenSegments(6)).isEqualTo(12);
  }

  @Test
  void movesNothingForASmallDifferenceOfLoads() {
    cluster.runFor(90_000);
    List<Segment> segments = getSegments();
    cluster.busyShare = nodeId -> countOpenSegments(nodeId) * (nodeId == 0 ? 0.15 : 0.12);
    cluster.runFor(60_000);
    assertThat(getSegments()).isEqualTo(segments);
  }

  @Test
  void aNodeWithASlowDiskHandsOverLogs() {
    cluster.runFor(90_000);
    cluster
        .simulation
        .getNode(0)
        .getDisk()
        .setSyncLatency(Duration.ofMillis(30), Duration.ofMillis(40));
    cluster.runUntil(() -> countOpenSegments(0) <= 2);
  }

  private List<Segment> getSegments() {
    return cluster.getMetadata().getWrittenLogs().stream()
        .flatMap(log -> log.segments().stream())
        .toList();
  }

  private int countOpenSegments(int nodeId) {
    return (int)
        getSegments().stream()
            .filter(segment -> !segment.hasEnd() && segment.indexOfNode(nodeId) >= 0)
            .count();
  }

  private long countLiveNodes(Segment segment) {
    return segment.getNodeIds().stream().filter(cluster.getMetadata()::isLive).count();
  }

  private static long countZones(Segment segment) {
    return segment.getNodeIds().stream().map(nodeId -> nodeId % 3).distinct().count();
  }
}
