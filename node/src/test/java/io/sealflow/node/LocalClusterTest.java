package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.env.NodeRole;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void runsTheMainJobThroughEveryKindOfFault() {
    List<ProcessHandle> processes;
    try (LocalCluster cluster = LocalCluster.start(directory, ClusterLayout.DEFAULT);
        SealflowClient client = cluster.connect()) {
      HourlyTotalsJob job = new HourlyTotalsJob(client, condition -> waitUntil(cluster, condition));
      job.deployPipeline();
      job.produceHour();
      job.verifySinks();

      int ingestId = cluster.getNodes(NodeRole.INGEST).getFirst().id();
      int workerId = cluster.getNodes(NodeRole.WORKER).getFirst().id();
      Duration earlierCpuTime = cluster.getCpuTime(workerId);
      cluster.saveSnapshot(ingestId);
      job.produceHour();
      cluster.pause(ingestId);
      cluster.wipe(workerId);
      job.produceHour();
      cluster.rollBack(ingestId);
      cluster.restart(ingestId);
      cluster.restart(workerId);
      assertThat(cluster.getCpuTime(workerId)).isPositive().isGreaterThanOrEqualTo(earlierCpuTime);
      cluster.waitUntilReady();
      job.produceHour();
      job.verifySinks();

      cluster.getNodes().forEach(node -> cluster.kill(node.id()));
      cluster.getNodes().forEach(node -> cluster.restart(node.id()));
      cluster.waitUntilReady();
      job.produceHour();
      job.verifySinks();

      cluster.pause(workerId);
      processes = ProcessHandle.current().descendants().toList();
    }
    assertThat(processes).hasSizeGreaterThan(9).noneMatch(ProcessHandle::isAlive);
  }

  private static void waitUntil(LocalCluster cluster, BooleanSupplier condition) {
    BooleanSupplier checkedCondition =
        () -> {
          cluster.checkRunning();
          return condition.getAsBoolean();
        };
    assertThat(Polling.waitUntil(checkedCondition, Duration.ofSeconds(120))).isTrue();
  }
}
