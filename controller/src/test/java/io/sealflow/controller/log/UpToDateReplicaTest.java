package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.CUT_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.LogMessages;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica of a written log spares its readers their probes only while it misses no commit. */
class UpToDateReplicaTest {
  private final LogCluster cluster = new LogCluster(7, 3);
  private final RecordingWriter writer = new RecordingWriter(cluster);

  @BeforeEach
  void commitFirstEntry() {
    cluster.runUntil(() -> writer.opened);
    writer.appendEntry();
    cluster.runFor(1000);
  }

  @Test
  void replicasOfAnIdleLogStayUpToDate() {
    for (int count = 0; count < 100; count++) {
      cluster.runFor(30);
      assertThat(findUpToDateNodes()).containsExactly(0, 1, 2);
    }
  }

  @Test
  void replicaThatDoesNotHearTheWriterIsNotUpToDate() {
    cluster.simulation.getNetwork().cut(writer.process.getAddress(), 2);
    cluster.runFor(900);

    assertThat(findUpToDateNodes()).containsExactly(0, 1);
  }

  @Test
  void replicaThatHearsOnlyHeartbeatsIsNotUpToDate() {
    cluster
        .simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                receiver != 2
                    || (message instanceof LogMessages.Appends appends
                        && appends.appends().stream().allMatch(each -> each.entries().isEmpty())));
    writer.appendEntry();
    cluster.runFor(300);

    assertThat(findUpToDateNodes()).containsExactly(0, 1);
  }

  private List<Integer> findUpToDateNodes() {
    return IntStream.range(0, 3)
        .filter(nodeId -> cluster.getRole(nodeId).isUpToDate(CUT_LOG))
        .boxed()
        .toList();
  }
}
