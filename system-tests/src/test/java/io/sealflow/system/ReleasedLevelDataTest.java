package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link ReleasedDataTest}, for releases with feature levels, to which a node can go back. */
final class ReleasedLevelDataTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "125aedde/stopped.zip, 4, true",
    "125aedde/crashed.zip, 4, true",
    "125aedde/switching.zip, 4, true",
    "125aedde/activated.zip, 4, true",
    "125aedde/spilled.zip, 4, false",
    "125aedde/poisoned.zip, 4, false",
    "125aedde/tables.zip, 4, false",
    "125aedde/tables.zip, 4, true",
    "125aedde/archived.zip, 5, true"
  })
  void continuesWithEveryRecordAndCursor(String archive, int initialLevel, boolean finishesUpgrade)
      throws Exception {
    ReleasedCluster released =
        ReleasedCluster.extract(Path.of("released-data", archive), directory);
    try (LocalCluster cluster = LocalCluster.start(released.clusterFile());
        SealflowClient client = cluster.connect()) {
      AdminClient admin = client.getAdminClient();
      assertThat(admin.getStatus().join().featureLevel()).isEqualTo(initialLevel);
      if (finishesUpgrade) {
        admin.raiseFeatureLevel(SoftwareRelease.CURRENT.maxLevel()).join();
      }

      ReleasedClients.finishAndCheck(client, released.fixture());

      cluster.checkRunning();
    }
  }
}
