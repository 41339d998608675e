package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.HealthCheck;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EditedClusterFileTest {
  @Test
  void statusFollowsTheNodesOfTheClusterFile(@TempDir Path directory) throws IOException {
    ClusterLayout layout = ClusterLayout.DEFAULT.withSharedNodes().withoutOptimizingCompiler();
    try (LocalCluster cluster = LocalCluster.start(directory, layout);
        SealflowClient client = cluster.connect()) {
      ClusterFile original = ClusterFile.read(directory);
      String text = Files.readString(original.path());
      List<NodeSpec> nodes = new ArrayList<>(original.nodes());
      List<Integer> ports = LoopbackPorts.findFreePorts(2);
      nodes.add(
          new NodeSpec(
              99,
              "extra",
              "zone-1",
              "127.0.0.1",
              ports.getFirst(),
              ports.getLast(),
              Set.of(NodeRole.WORKER)));

      Files.delete(original.path());
      new ClusterFile(original.path(), nodes, original.settings()).write();
      assertThat(new HealthCheck(client).queryHealth().problems().toString())
          .contains("extra has never joined");

      Files.writeString(original.path(), text);
      assertThat(new HealthCheck(client).queryHealth().problems().toString())
          .doesNotContain("extra");
    }
  }
}
