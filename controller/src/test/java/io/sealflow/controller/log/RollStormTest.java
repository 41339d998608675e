package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.CUT_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of segment must not add to the overload that causes them. */
class RollStormTest {
  private static final long IDLE_NANOS = Duration.ofMillis(500).toNanos();
  private static final int PRODUCER_COUNT = 120;

  private final LogCluster cluster = new LogCluster(3, 12);

  @ParameterizedTest
  @ValueSource(ints = {1_500, 3_000, 6_000})
  void commitsWhenConnectingTakesLongerThanTheSuspicionOfAReplica(int connectMillis) {
    Map<Integer, Long> connectedNanos = new HashMap<>();
    Map<Integer, Long> lastUseNanos = new HashMap<>();
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              if (!(message instanceof LogMessages.Appends)) {
                return true;
              }
              long nowNanos = cluster.simulation.getElapsedNanos();
              Long previousNanos = lastUseNanos.put(receiver, nowNanos);
              if (previousNanos == null || nowNanos - previousNanos > IDLE_NANOS) {
                connectedNanos.put(receiver, nowNanos + Duration.ofMillis(connectMillis).toNanos());
              }
              return nowNanos >= connectedNanos.get(receiver);
            });
    RecordingWriter writer = new RecordingWriter(cluster);
    cluster.runUntil(() -> writer.opened);
    writer.appendEntry();
    cluster.runUntil(() -> writer.committedEntries.size() == 1);
  }

  @Test
  void allowsFourRollsASecondOffAReplicaThatOnlyTheWritersFindSilent() {
    List<LogId> logs = openProducers();
    int silentNode = cluster.getRecord(logs.getFirst()).getReplicaNodes(0).getFirst();
    List<LogId> affectedLogs = findLogsOnNode(logs, silentNode);
    assertThat(affectedLogs).hasSizeGreaterThan(20);
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != silentNode || !(message instanceof LogMessages.Appends));
    int remainingCount = affectedLogs.size();
    for (int second = 0; second < 10; second++) {
      cluster.runFor(1000);
      int previousCount = remainingCount;
      remainingCount = findLogsOnNode(affectedLogs, silentNode).size();
      // Advice from the end of the previous second can take effect in this one.
      assertThat(previousCount - remainingCount).isLessThanOrEqualTo(5);
    }
    assertThat(affectedLogs.size() - remainingCount).isGreaterThanOrEqualTo(10);
  }

  @Test
  void doesNotLimitTheRollsOffADeadNode() {
    List<LogId> logs = openProducers();
    int deadNode = cluster.getRecord(logs.getFirst()).getReplicaNodes(0).getFirst();
    cluster.ingestNodes.get(deadNode).crash();
    cluster.runUntil(() -> !cluster.getMetadata().isLive(deadNode));
    assertThat(findLogsOnNode(logs, deadNode)).hasSizeGreaterThan(15);
    cluster.runFor(2500);
    assertThat(findLogsOnNode(logs, deadNode)).isEmpty();
  }

  @Test
  void doublesTheIntervalBetweenRollsOffSilentReplicas() {
    RecordingWriter writer = new RecordingWriter(cluster);
    cluster.runUntil(() -> writer.opened);
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != writer.process.getAddress()
                    || !(message instanceof LogMessages.Acknowledgements));
    List<Long> intervalSeconds = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      long startNanos = cluster.simulation.getElapsedNanos();
      long version = cluster.getRecord(CUT_LOG).version();
      cluster.runUntil(() -> cluster.getRecord(CUT_LOG).version() > version);
      intervalSeconds.add((cluster.simulation.getElapsedNanos() - startNanos) / 1_000_000_000);
    }
    assertThat(intervalSeconds).containsExactly(1L, 2L, 4L, 8L, 8L);
  }

  @Test
  void reopensARecoveredLogOnItsPreviousNodes() {
    RecordingWriter writer = new RecordingWriter(cluster);
    cluster.runUntil(() -> writer.opened);
    int crashedNode = getOpenNodes().getFirst();
    cluster.ingestNodes.get(crashedNode).crash();
    cluster.runUntil(() -> !getOpenNodes().contains(crashedNode));
    cluster.ingestNodes.get(crashedNode).restart();
    writer.appendEntry();
    cluster.runFor(5_000);
    List<Integer> previousNodes = getOpenNodes();

    writer.process.crash();
    cluster.runUntil(() -> cluster.getRecord(CUT_LOG).status() == WrittenLog.Status.CLOSED);
    RecordingWriter successor = new RecordingWriter(cluster);
    cluster.runUntil(() -> successor.opened);
    assertThat(getOpenNodes()).isEqualTo(previousNodes);
  }

  private List<LogId> openProducers() {
    SealflowClient client = cluster.connect(cluster.simulation.addClient());
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      cluster.await(client.openProducer(ProducerOptions.of(LogCluster.SOURCE, "p" + index)));
    }
    return cluster.getMetadata().getWrittenLogs().stream().map(WrittenLog::id).toList();
  }

  private List<LogId> findLogsOnNode(List<LogId> logs, int nodeId) {
    return logs.stream()
        .filter(log -> cluster.getRecord(log).getOpenSegment().indexOfNode(nodeId) >= 0)
        .toList();
  }

  private List<Integer> getOpenNodes() {
    return cluster.getRecord(CUT_LOG).getOpenSegment().getNodeIds();
  }
}
