package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer that has read beyond the restore point, and still runs after the restore. */
class ConsumerAcrossRestoreTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final ConsumerOptions OPTIONS =
      ConsumerOptions.of("totals").withSubscription("reader");

  private final Simulation simulation = new Simulation(40);
  private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);
  private SealflowClient client;
  private HourlyTotalsJob job;
  private SinkConsumer survivor;
  private Cursor restoredCursor;

  @BeforeEach
  void restoreBesideRunningConsumer() {
    startOnEmptyDisks(false);
    job = cluster.deployJob();
    survivor = waitFor(client.openConsumer(OPTIONS));
    produceAndReadHour();
    restoredCursor = survivor.getCursor();
    waitFor(client.getAdminClient().createRestorePoint(TIMEOUT));
    store.setReachable(false);
    produceAndReadHour();

    simulation.getNodes().forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(1));
    store.setReachable(true);
    startOnEmptyDisks(true);
    job.setClient(client);
    assertThat(job.resendLostEvents()).isPositive();
  }

  @Test
  void lostCursorIsNotCommitted() {
    assertThatThrownBy(() -> waitFor(survivor.commit(survivor.getCursor())))
        .hasMessageContaining("a history that the cluster lacks");
    assertThat(waitFor(client.getAdminClient().findCommittedCursor("totals", "reader"))).isEmpty();
  }

  @Test
  void cursorWithinTheRestorePointIsCommitted() {
    waitFor(survivor.commit(restoredCursor));

    assertThat(waitFor(client.getAdminClient().findCommittedCursor("totals", "reader")))
        .contains(restoredCursor);
  }

  @Test
  void pollFailsWithoutDeliveringTheNewHistory() {
    job.produceHour();
    simulation.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> HourlyTotalsJob.pollBatch(survivor))
        .isInstanceOfSatisfying(
            ConsumerException.class,
            error -> assertThat(error.getCode()).isEqualTo(ConsumerException.Code.INVALID_CURSOR));
  }

  private void produceAndReadHour() {
    job.produceHour();
    List<LogPosition> ends = waitFor(client.getAdminClient().waitUntilDrained(TIMEOUT));
    simulation.runUntil(
        () -> HourlyTotalsJob.pollBatch(survivor) == null && survivor.hasReached(ends), TIMEOUT);
  }

  private void startOnEmptyDisks(boolean restores) {
    cluster.setArchive(
        new ArchiveConfiguration(store, ArchiveConfiguration.DEFAULT_PERIOD, 2, restores));
    cluster.restartOnEmptyDisks();
    client = cluster.connect(simulation.addClient());
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
