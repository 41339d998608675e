package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.model.RuleVersion;
import io.sealflow.node.LocalCluster;
import io.sealflow.plan.StoredPlans;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.system.ReleasedCluster.Fixture;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories of earlier releases on real nodes, and sends the rest of their input.
 * The results must be those of an uninterrupted run of the release that wrote the data.
 */
final class ReleasedDataTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c5113af/stopped.zip",
        "c5113af/crashed.zip",
        "b34eadf1/stopped.zip",
        "b34eadf1/crashed.zip",
        "b34eadf1/switching.zip",
        "b34eadf1/activated.zip",
        "25aab069/stopped.zip",
        "25aab069/crashed.zip",
        "25aab069/switching.zip",
        "25aab069/activated.zip",
        "25aab069/spilled.zip",
        "25aab069/poisoned.zip"
      })
  void continuesWithEveryRecordAndCursor(String archive) throws Exception {
    ReleasedCluster released =
        ReleasedCluster.extract(Path.of("released-data", archive), directory);
    try (LocalCluster cluster = LocalCluster.start(released.clusterFile());
        SealflowClient client = cluster.connect()) {
      AdminClient admin = client.getAdminClient();
      if (archive.startsWith("c5113af")) {
        assertCursorsNeedAcceptance(client, released.fixture());
        admin.acceptLegacyCursors().join();
      }
      if (archive.endsWith("stopped.zip")) {
        // The other clusters get input during their switch.
        ReleasedClients.waitForRuleUpgrade(admin);
      }
      ReleasedClients.finishAndCheck(client, released.fixture());
      if (!archive.matches("c5113af/.*|.*/(spilled|poisoned).zip")) {
        // The present rules correct the ties of this pipeline.

        Bundle active = admin.downloadBundle(admin.getStatus().join().requireDeployment()).join();
        assertThat(StoredPlans.readRules(active)).isEqualTo(RuleVersion.CURRENT);
      }

      cluster.checkRunning();
    }
  }

  /** The cursors of c5113af name no history. Those that its subscriptions store need none. */
  private static void assertCursorsNeedAcceptance(SealflowClient client, Fixture fixture) {
    List<Throwable> refusals = new ArrayList<>();
    fixture
        .sinks()
        .forEach(
            (sink, expected) -> {
              ConsumerOptions options = ConsumerOptions.of(sink);
              client.openConsumer(options.withSubscription(fixture.subscription())).join().close();
              String cursor = expected.cursor();
              if (cursor != null) {
                refusals.add(
                    catchThrowable(
                        () ->
                            client
                                .openConsumer(options.withCursor(Cursor.parse(cursor)))
                                .join()
                                .close()));
              }
            });
    // A cursor that precedes all records is valid in every history.
    assertThat(refusals)
        .filteredOn(Objects::nonNull)
        .isNotEmpty()
        .allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("cluster accept-cursors"));
  }
}
