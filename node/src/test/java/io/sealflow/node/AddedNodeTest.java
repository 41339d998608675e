package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients whose cluster file predates the ingest nodes and the workers. */
class AddedNodeTest {
  @TempDir Path directory;

  @Test
  void producersAndConsumersReachNodesThatTheirFileLacks() {
    try (LocalCluster cluster = LocalCluster.start(directory, new ClusterLayout(1, 3, 3));
        SealflowClient client = cluster.connect()) {
      Bundle bundle =
          Bundles.create(
              "pipeline: test\nsources: {events: {fields: {id: int64}, producers: 0}}\nsinks: [events]",
              Map.of());
      client
          .getAdminClient()
          .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology())
          .join();
      ClusterFile file = ClusterFile.read(cluster.getClusterFile());

      try (SealflowClient writer = connectToControllers(file, Role.PRODUCER);
          SealflowClient reader = connectToControllers(file, Role.CONSUMER)) {
        writer.openProducer(ProducerOptions.of("events", "0")).join().send(List.of(7L)).join();
        SinkConsumer consumer = reader.openConsumer(ConsumerOptions.of("events")).join();

        assertThat(
                Polling.waitUntil(
                    () -> HourlyTotalsJob.pollBatch(consumer) != null, Duration.ofSeconds(120)))
            .isTrue();
      }
    }
  }

  private SealflowClient connectToControllers(ClusterFile file, Role role) {
    Path credentialFile = directory.resolve(role + ".pem");
    CertificateAuthority.issueCredential(file, new Principal(role, "*"), credentialFile);
    List<NodeSpec> controllers =
        file.nodes().stream().filter(node -> node.roles().contains(NodeRole.CONTROLLER)).toList();
    return SealflowClient.connect(
        new ClusterFile(file.path(), controllers, file.settings()),
        Credential.read(credentialFile));
  }
}
