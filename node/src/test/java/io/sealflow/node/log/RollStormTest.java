package io.sealflow.node.log;

import static io.sealflow.node.log.LogCluster.CUT_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of segment must not add to the overload that causes them. */
class RollStormTest {
  private static final long IDLE_NANOS = Duration.ofMillis(500).toNanos();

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

  private List<Integer> getOpenNodes() {
    return cluster.getRecord(CUT_LOG).getOpenSegment().getNodeIds();
  }
}
