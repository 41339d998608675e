package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.ClusterHealth;
import io.sealflow.client.health.HealthCheck;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainedControllerTest {
  @Test
  void aDrainedControllerThatIsDownIsAProblem(@TempDir Path directory) {
    ClusterLayout layout = ClusterLayout.DEFAULT.withSharedNodes().withoutOptimizingCompiler();
    try (LocalCluster cluster = LocalCluster.start(directory, layout);
        SealflowClient client = cluster.connect()) {
      NodeSpec controller = cluster.getNodes(NodeRole.CONTROLLER).getLast();
      AdminClient admin = client.getAdminClient();
      admin.setDraining(controller.name(), true).join();

      cluster.kill(controller.id());

      assertThat(
              Polling.waitUntil(
                  () -> !admin.getStatus().join().nodes().getLast().record().live(),
                  Duration.ofSeconds(120)))
          .isTrue();
      ClusterHealth health = new HealthCheck(client).queryHealth();
      assertThat(health.nodes().getLast().state()).isEqualTo(ClusterHealth.NodeState.DOWN);
      assertThat(health.problems())
          .anyMatch(problem -> problem.message().contains(controller.name()));
    }
  }
}
