package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.topology.Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Completes an upgrade: a cluster of release c5113af gets today's plan, on other shards. */
final class ReleasedReplacementTest {
  private static final Path DATA_DIRECTORY = Path.of("released-data");

  @TempDir private Path directory;

  /** The shards of the stopped cluster have no input after their checkpoints of the old format. */
  @ParameterizedTest
  @ValueSource(strings = {"c5113af/crashed.zip", "c5113af/stopped.zip"})
  void replacementKeepsAllStateAndCursors(String archive) throws Exception {
    ReleasedCluster released = ReleasedCluster.extract(DATA_DIRECTORY.resolve(archive), directory);
    try (LocalCluster cluster = LocalCluster.start(released.clusterFile());
        SealflowClient client = cluster.connect()) {
      AdminClient admin = client.getAdminClient();
      Bundle bundle = admin.downloadBundle(admin.getStatus().join().requireDeployment()).join();
      // The changelog's upgrade step for a join in arrival order.
      String text =
          bundle.pipelineText().replace("kind: latest,", "kind: latest, force_order: true,");
      Files.copy(DATA_DIRECTORY.resolve("rates.csv"), directory.resolve("rates.csv"));

      CommandResult result =
          CommandResult.execute(
              "deploy",
              Files.writeString(directory.resolve("pipeline.yaml"), text),
              "--replace",
              "--jar",
              Files.write(directory.resolve("components.jar"), bundle.jars().getFirst()),
              "--shards",
              2,
              "--stage-shards",
              "holds=5",
              "--cluster",
              released.clusterFile());

      assertThat(result.status()).as(result.toString()).isZero();
      admin.acceptLegacyCursors().join();
      ReleasedClients.finishAndCheck(client, released.fixture());
      cluster.checkRunning();
    }
  }
}
