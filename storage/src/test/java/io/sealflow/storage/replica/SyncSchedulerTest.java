package io.sealflow.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.writer.ArrivalForecast.Sender;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A producer appends every 10 ms, and another writer sometimes between two of those appends. */
class SyncSchedulerTest {
  private static final Duration HALF_PERIOD = Duration.ofMillis(5);
  private static final int PERIOD_COUNT = 100;

  private final Simulation simulation = new Simulation(1);
  private final NodeContext node = simulation.addNode(0, NodeRole.INGEST, _ -> {}).getContext();
  private final SyncScheduler scheduler =
      new SyncScheduler(
          node.loop(), FileJournal.open(node.loop(), node.disk(), JournalSettings.SMALL));
  private final Sender producer = new Sender();
  private final Sender other = new Sender();
  private int groupCount;

  @BeforeEach
  void trainForecast() {
    scheduler.setGroupListener(() -> groupCount++);
    for (int period = 0; period < PERIOD_COUNT; period++) {
      sendRequest(LogGroup.Kind.SOURCE, producer, true);
      simulation.runFor(HALF_PERIOD);
    }
    groupCount = 0;
  }

  @ParameterizedTest
  @CsvSource({
    "OUTPUT, true, 5, 0",
    "SOURCE, false, 5, 0",
    "SOURCE, true, 5, 20",
    "CUTS, true, 5, 20",
    "OUTPUT, true, 1, 99"
  })
  void onlySporadicOutputAndHeartbeatsWaitForThePeriodicGroup(
      LogGroup.Kind kind, boolean hasEntries, int periodsPerRequest, int expectedOwnGroupCount) {
    for (int period = 0; period < PERIOD_COUNT; period++) {
      sendRequest(LogGroup.Kind.SOURCE, producer, true);
      if (period % periodsPerRequest == 0) {
        sendRequest(kind, other, hasEntries);
      } else {
        simulation.runFor(HALF_PERIOD);
      }
    }

    assertThat(groupCount - PERIOD_COUNT).isEqualTo(expectedOwnGroupCount);
  }

  @Test
  void deferredOutputIsSyncedIfTheProducerStops() {
    sendRequest(LogGroup.Kind.SOURCE, producer, true);
    sendRequest(LogGroup.Kind.OUTPUT, other, true);
    assertThat(groupCount).isEqualTo(1);

    simulation.runFor(HALF_PERIOD.plusMillis(1));
    assertThat(groupCount).isEqualTo(2);

    simulation.runFor(Duration.ofMillis(50));
    sendRequest(LogGroup.Kind.OUTPUT, other, true);
    assertThat(groupCount).isEqualTo(3);
  }

  private void sendRequest(LogGroup.Kind kind, Sender sender, boolean hasEntries) {
    scheduler.addRequest(
        new LogGroup(kind, 0).getLog(0), sender, hasEntries, node.loop().getMonotonicNanos());
    simulation.runFor(HALF_PERIOD);
  }
}
