package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.id.LogId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica of a computed log spares its readers their probes only while it misses no commit. */
class UpToDateReplicaTest {
  private static final LogId LOG = FakePipeline.getOutput(FakePipeline.SEALED).getLog(0);

  private final WorkerCluster cluster = new WorkerCluster(1);
  private final List<Integer> nodeIds = cluster.getShardNodes(FakePipeline.SEALED);

  @BeforeEach
  void commitOutput() {
    cluster.runLoad(Duration.ofSeconds(1));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(findUpToDateNodes()).isEqualTo(nodeIds);
  }

  @Test
  void replicaThatDoesNotHearAPeerIsNotUpToDate() {
    cluster.simulation.getNetwork().cut(nodeIds.get(1), nodeIds.get(0));
    cluster.simulation.runFor(Duration.ofMillis(500));

    assertThat(findUpToDateNodes()).isEqualTo(nodeIds.subList(1, 3));
  }

  @Test
  void replicaThatLacksItsInputIsNotUpToDate() {
    WorkerCluster.INGEST_NODES.forEach(
        nodeId -> cluster.simulation.getNetwork().cut(nodeId, nodeIds.get(0)));
    cluster.addEvents(0, 10);
    cluster.sealTime(1);
    cluster.simulation.runFor(Duration.ofMillis(500));

    assertThat(findUpToDateNodes()).isEqualTo(nodeIds.subList(1, 3));
  }

  private List<Integer> findUpToDateNodes() {
    return nodeIds.stream().filter(nodeId -> cluster.getWorker(nodeId).isUpToDate(LOG)).toList();
  }
}
