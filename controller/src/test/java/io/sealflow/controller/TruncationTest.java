package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.OUTPUT_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.SINK;
import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.TIMED_SEAL;
import static io.sealflow.controller.SimulatedControlPlane.createStatus;
import static io.sealflow.controller.SimulatedControlPlane.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.ShardStatus.Checkpoint;
import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RetentionClock;
import io.sealflow.protocol.metadata.RetentionSample;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Truncation of one shard's three input logs, its steps and its output. */
class TruncationTest {
  private static final int LOG_COUNT = 3;
  private static final List<Integer> WORKER_IDS = List.of(6, 7, 8);

  private SimulatedControlPlane cluster;
  private final Map<Integer, long[]> checkpoints = new TreeMap<>();
  private long checkpointStep;
  private long outputOffset;
  private long rebuildProgress;
  private final Map<String, SinkSubscription.CommitId> openedCommits = new HashMap<>();

  /** Taking each log's second highest offset would leave no usable checkpoint here. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void twoWholeCheckpointsAlwaysStayUsable(long seed) {
    start(seed, Sink.UNTIL_CONSUMED);
    RandomGenerator random = cluster.simulation.getRandom();
    WORKER_IDS.forEach(nodeId -> checkpoints.put(nodeId, new long[LOG_COUNT]));
    for (int round = 0; round < 60; round++) {
      int nodeId = WORKER_IDS.get(random.nextInt(3));
      checkpoints.put(
          nodeId,
          LongStream.of(checkpoints.get(nodeId))
              .map(offset -> offset + random.nextInt(10))
              .toArray());
      SimulatedNode failedNode = cluster.simulation.getNode(WORKER_IDS.get(random.nextInt(3)));
      failedNode.pause();
      cluster.runForSeconds(random.nextInt(1, 6));
      failedNode.resume();
      assertThat(checkpoints.values().stream().filter(this::isUsable).count())
          .isGreaterThanOrEqualTo(2);
    }
    assertThat(getTruncation(0)).isPositive();
  }

  @Test
  void aStalledThirdReplicaHoldsTruncationBackOnlyForAWhile() {
    start(1, Sink.UNTIL_CONSUMED);
    checkpoints.put(6, new long[] {9, 9, 9});
    cluster.runForSeconds(100);
    assertThat(getTruncation(0)).isZero();

    checkpoints.put(7, new long[] {1, 1, 1});
    checkpoints.put(8, new long[] {1, 1, 1});
    cluster.runForSeconds(5);
    checkpoints.put(6, new long[] {9, 9, 10});
    checkpoints.put(7, new long[] {7, 12, 8});
    cluster.runForSeconds(20);
    assertThat(getTruncation(0)).isEqualTo(1);
    cluster.runForSeconds(45);
    assertThat(cluster.getMetadata().getTruncation(SOURCE_GROUP).offsets())
        .containsExactly(7, 9, 8);
  }

  @Test
  void aReplicaAtHalfSpeedHoldsBackAtMostAMinuteOfInput() {
    start(1, Sink.UNTIL_CONSUMED);
    for (long second = 10; second <= 600; second += 10) {
      for (int nodeId : WORKER_IDS) {
        long offset = nodeId == 8 ? second / 2 : second;
        checkpoints.put(nodeId, new long[] {offset, offset, offset});
      }
      cluster.runForSeconds(10);
      assertThat(getTruncation(0)).isBetween(second - 60, second <= 40 ? second / 2 : second);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyALargeCheckpointOfACrashedReplicaStaysUsableForAMinute(boolean isLarge) {
    start(1, Sink.UNTIL_CONSUMED);
    cluster.shardScript =
        (nodeId, placement) ->
            new ShardStatus(
                placement.stage(),
                placement.shard(),
                List.of(),
                0,
                List.of(),
                null,
                false,
                createCheckpoint(nodeId),
                0,
                0,
                null,
                null,
                null,
                List.of(),
                false,
                isLarge ? 1 << 30 : 1 << 20,
                false,
                0,
                false);
    WORKER_IDS.forEach(nodeId -> checkpoints.put(nodeId, new long[] {1, 1, 1}));
    cluster.runForSeconds(20);
    cluster.simulation.getNode(8).crash();
    List.of(6, 7).forEach(nodeId -> checkpoints.put(nodeId, new long[] {5, 5, 5}));
    cluster.runForSeconds(45);
    assertThat(getTruncation(0)).isEqualTo(isLarge ? 1 : 5);
    cluster.runForSeconds(20);
    assertThat(getTruncation(0)).isEqualTo(5);
  }

  @Test
  void oneCheckpointAllowsNoTruncation() {
    start(1, Sink.UNTIL_CONSUMED);
    List.of(7, 8).forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    checkpoints.put(6, new long[] {9, 9, 9});
    cluster.runForSeconds(100);
    assertThat(getTruncation(0)).isZero();
  }

  @Test
  void truncationWaitsForAReplicaThatIsBeingRebuilt() {
    start(1, Sink.UNTIL_CONSUMED);
    WORKER_IDS.forEach(nodeId -> checkpoints.put(nodeId, new long[] {1, 1, 1}));
    cluster.runForSeconds(100);
    checkpoints.remove(8);
    cluster.runForSeconds(2);
    List.of(6, 7).forEach(nodeId -> checkpoints.put(nodeId, new long[] {5, 5, 5}));
    cluster.runForSeconds(50);
    assertThat(getTruncation(0)).isEqualTo(1);
    cluster.runForSeconds(15);
    assertThat(getTruncation(0)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncationWaitsForAsLongAsARebuildAdvances(boolean hasCopiedCheckpoint) {
    start(1, Sink.UNTIL_CONSUMED);
    WORKER_IDS.forEach(nodeId -> checkpoints.put(nodeId, new long[] {1, 1, 1}));
    cluster.runForSeconds(100);
    if (!hasCopiedCheckpoint) {
      checkpoints.remove(8);
    }
    for (int round = 0; round < 6; round++) {
      rebuildProgress++;
      cluster.runForSeconds(2);
      long[] peerOffsets = {5, 5, 5 + round};
      List.of(6, 7).forEach(nodeId -> checkpoints.put(nodeId, peerOffsets));
      cluster.simulation.getNode(8).pause();
      cluster.runForSeconds(20);
      cluster.simulation.getNode(8).resume();
      cluster.runForSeconds(20);
    }
    assertThat(getTruncation(0)).isEqualTo(1);
    cluster.runForSeconds(25);
    assertThat(getTruncation(0)).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void aStalledReplicaIsPassedEvenIfItsCheckpointIsTheNewest(int stalledNodeId) {
    start(1, Sink.UNTIL_CONSUMED);
    for (int nodeId = 6; nodeId <= 8; nodeId++) {
      long offset = nodeId == stalledNodeId ? 0 : 9;
      checkpoints.put(nodeId, new long[] {offset, offset, offset});
    }
    cluster.runForSeconds(5);
    checkpoints.put(stalledNodeId, new long[] {1, 1, 1});
    cluster.runForSeconds(70);

    assertThat(getTruncation(0)).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void aStalledReplicaIsPassedEvenIfItIsFarAheadInAnotherLog(int stalledNodeId) {
    start(1, Sink.UNTIL_CONSUMED);
    WORKER_IDS.forEach(nodeId -> checkpoints.put(nodeId, new long[] {5, 5, 5}));
    checkpoints.put(stalledNodeId, new long[] {1, 100, 5});
    cluster.runForSeconds(70);

    assertThat(getTruncation(0)).isEqualTo(5);
  }

  @Test
  void theCheckpointOfARestartedNodeCountsOnlyOnceItIsReportedAgain() {
    start(1, Sink.UNTIL_CONSUMED);
    checkpoints.put(6, new long[] {9, 9, 9});
    cluster.runForSeconds(100);
    cluster.shardScript =
        (nodeId, placement) -> nodeId == 7 ? createStatus(placement, createCheckpoint(7), 0) : null;
    cluster.simulation.getNode(6).restart();
    cluster.runForSeconds(2);
    checkpoints.put(7, new long[] {9, 9, 9});
    cluster.runForSeconds(100);
    assertThat(getTruncation(0)).isZero();
  }

  @Test
  void stepsAndSegmentsAreTrimmedBehindCheckpoints() {
    start(1, Sink.UNTIL_CONSUMED);
    List<Producer> others = List.of(cluster.openProducer("1"), cluster.openProducer("2"));
    others.forEach(Producer::sealAll);
    for (int time = 1; time <= 4; time++) {
      cluster.waitFor(cluster.openProducer("0").seal(time));
      cluster.runForSeconds(1);
    }
    checkpointStep = 3;
    WORKER_IDS.forEach(nodeId -> checkpoints.put(nodeId, new long[] {3, 0, 0}));
    cluster.runForSeconds(5);

    ClusterMetadata metadata = cluster.agents.get(8).getMetadata();
    assertThat(metadata.getStep(3)).isNull();
    assertThat(metadata.getStep(4)).isNotNull();
    assertThat(metadata.getClosure(0).region()).isEqualTo(SealMap.ofAllKeys(4));
    assertThat(metadata.getWrittenLog(SOURCE_GROUP.getLog(0)).segments())
        .extracting(WrittenLog.Segment::startOffset)
        .containsExactly(3L);
  }

  @Test
  void aSinkIsKeptUntilAllItsSubscriptionsHavePassed() {
    start(1, Sink.UNTIL_CONSUMED);
    outputOffset = 100;
    assertOutputTruncation(0);
    getSubscription("first");
    getSubscription("second");
    commitCursor("first", 1, 70);
    assertOutputTruncation(0);
    commitCursor("second", 1, 40);
    assertOutputTruncation(40);
    assertThat(getSubscription("third").positions().getFirst().offset()).isEqualTo(40);

    cluster.waitFor(cluster.admin.deleteSubscription(SINK, "second"));
    cluster.waitFor(cluster.admin.deleteSubscription(SINK, "third"));
    assertOutputTruncation(70);
    commitCursor("first", 2, 1000);
    assertOutputTruncation(100);
  }

  @Test
  void aSubscriptionOfALimitedConsumerKeepsRecordsButDeletesNone() {
    start(1, Sink.UNTIL_CONSUMED);
    outputOffset = 100;
    Principal limited = new Principal(Principal.Role.CONSUMER, "limited", List.of(SINK));
    SinkSubscription opened =
        cluster.call(
            Principal.Role.ADMIN, new GetSubscription(SINK, "limited", true, null, limited));
    List<LogPosition> positions = List.of(new LogPosition(OUTPUT_GROUP.getLog(0), 50));
    CommitSubscription commit =
        new CommitSubscription(
            new SinkSubscription(0, "limited", 1, positions, new byte[0], 1),
            opened.getCommitId(),
            HistoryPosition.getLatest(cluster.getMetadata()),
            limited);

    assertThatThrownBy(() -> cluster.call(Principal.Role.CONSUMER, commit))
        .as("a consumer that names the owner as its delegator")
        .hasMessageContaining("no subscription 'limited'");
    cluster.call(Principal.Role.ADMIN, commit);
    assertOutputTruncation(0);

    getSubscription("first");
    commitCursor("first", 1, 70);
    assertOutputTruncation(50);
  }

  @Test
  void aCursorNeverMovesBack() {
    start(1, Sink.UNTIL_CONSUMED);
    getSubscription("first");
    commitCursor("first", 2, 70);
    assertThat(commitCursor("first", 1, 50).positions().getFirst().offset()).isEqualTo(70);
    assertThatThrownBy(() -> commitCursor("first", 3, 50)).hasMessageContaining("would move back");
    assertThatThrownBy(() -> commitCursor("absent", 1, 50))
        .hasMessageContaining("no subscription 'absent'");
  }

  @Test
  void anExplicitRetentionTruncatesByTimeButNotPastASubscription() {
    start(1, 60_000);
    outputOffset = 100;
    cluster.runForSeconds(45);
    assertOutputTruncation(0);
    outputOffset = 200;
    cluster.runForSeconds(10);
    assertOutputTruncation(100);
    getSubscription("first");
    cluster.runForSeconds(100);
    assertOutputTruncation(100);
  }

  @Test
  void retentionContinuesAcrossLeaderChangesWithBoundedMetadata() {
    start(1, 600_000);
    for (int round = 1; round <= 120; round++) {
      outputOffset = round;
      if (round % 10 == 0) {
        cluster.simulation.getNode(cluster.waitFor(cluster.admin.getStatus()).leaderId()).restart();
      }
      cluster.runForSeconds(10);
      assertThat(cluster.getMetadata().getTruncationOffset(OUTPUT_GROUP.getLog(0)))
          .isBetween(Math.max(0L, round - 62), Math.max(0L, round - 59));
    }
    assertThat(
            cluster
                .getMetadata()
                .getRecords(RecordKey.Kind.RETENTION_SAMPLE, RetentionSample.class))
        .hasSizeLessThan(65);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noWallClockExpiresARecordEarlyOrKeepsIt(long seed) {
    start(seed, 100_000);
    RandomGenerator random = cluster.simulation.getRandom();
    for (int round = 1; round <= 40; round++) {
      // The sink is idle in some rounds, and from round 21 on.
      outputOffset = round <= 20 && round % 4 == 0 ? round : outputOffset;
      cluster
          .simulation
          .getNodes()
          .forEach(node -> node.setClockSkew(Duration.ofDays(random.nextInt(-400, 400))));
      if (random.nextInt(3) == 0) {
        cluster.simulation.getNode(cluster.waitFor(cluster.admin.getStatus()).leaderId()).restart();
      }
      cluster.runForSeconds(10);
      assertThat(cluster.getMetadata().getTruncationOffset(OUTPUT_GROUP.getLog(0)))
          .isLessThanOrEqualTo(Math.max(0, round - 10));
    }
    assertOutputTruncation(20);
    long version = cluster.getMetadata().getRecordVersion(RetentionClock.KEY);
    cluster.runForSeconds(10);
    assertThat(cluster.getMetadata().getRecordVersion(RetentionClock.KEY)).isEqualTo(version);
  }

  private void start(long seed, long retentionMillis) {
    cluster = new SimulatedControlPlane(seed, 3, 3);
    cluster.shardScript =
        (nodeId, placement) ->
            createStatus(
                placement,
                createCheckpoint(nodeId),
                outputOffset,
                nodeId == 8 ? rebuildProgress : 0);
    cluster.deploy(createTopology(TIMED_SEAL, LOG_COUNT, Source.NO_TIMEOUT, 1, retentionMillis));
  }

  private Checkpoint createCheckpoint(int nodeId) {
    long[] offsets = checkpoints.get(nodeId);
    return offsets == null
        ? null
        : new Checkpoint(
            List.of(new ShardStatus.GroupOffsets(SOURCE_GROUP, offsets)), checkpointStep);
  }

  private long getTruncation(int logIndex) {
    return cluster.getMetadata().getTruncationOffset(SOURCE_GROUP.getLog(logIndex));
  }

  private boolean isUsable(long[] checkpoint) {
    return IntStream.range(0, LOG_COUNT)
        .allMatch(index -> checkpoint[index] >= getTruncation(index));
  }

  private void assertOutputTruncation(long expected) {
    cluster.runForSeconds(10);
    assertThat(cluster.getMetadata().getTruncationOffset(OUTPUT_GROUP.getLog(0)))
        .isEqualTo(expected);
  }

  private SinkSubscription getSubscription(String name) {
    SinkSubscription opened =
        cluster.call(Principal.Role.CONSUMER, new GetSubscription(SINK, name, true));
    openedCommits.put(name, opened.getCommitId());
    return opened;
  }

  private SinkSubscription commitCursor(String name, long revision, long offset) {
    List<LogPosition> positions = List.of(new LogPosition(OUTPUT_GROUP.getLog(0), offset));
    return cluster.call(
        Principal.Role.CONSUMER,
        new CommitSubscription(
            new SinkSubscription(0, name, revision, positions, new byte[0], 1),
            openedCommits.getOrDefault(name, new SinkSubscription.CommitId(0, 0)),
            HistoryPosition.getLatest(cluster.getMetadata())));
  }
}
