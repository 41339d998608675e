package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the wall clock may seal for the producers of a restored cluster. */
class AutoSealAfterRestoreTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration IDLE_TIME = Duration.ofSeconds(5);

  private final Simulation simulation = new Simulation(39);
  private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);
  private SealflowClient client = cluster.connect(simulation.addClient());
  private long lostEventMillis;

  @BeforeEach
  void restoreCluster() {
    startOnEmptyDisks(false);
    cluster.deployJob();
    waitFor(openProducer("removed").flush());
    waitFor(client.getAdminClient().removeProducer("events", "removed"));
    waitFor(client.getAdminClient().createRestorePoint(TIMEOUT));
    lostEventMillis = getClockMillis();
    simulation.getNodes().forEach(SimulatedNode::crash);
    simulation.runFor(IDLE_TIME);
    startOnEmptyDisks(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "removed", "unknown"})
  void nothingIsSealedUntilTheNameHasResent(String name) {
    for (long sequence = 0; sequence < 2; sequence++) {
      Producer producer = openProducer(name);
      simulation.runFor(IDLE_TIME);
      assertThat(waitFor(producer.send(List.of(lostEventMillis, 1L, 1L)))).isEqualTo(sequence);
      assertThat(getAwaitedProducers()).contains("events/" + name);
      producer.abort();
    }

    Producer producer = openProducer(name);
    waitFor(producer.send(List.of(getClockMillis(), 1L, 1L)));
    assertSealsAutomatically(producer);
    assertThat(getAwaitedProducers()).doesNotContain("events/" + name);
    producer.abort();
    assertSealsAutomatically(openProducer(name));
  }

  @Test
  void idleNewNameSealsOnceTheSourceHasPassedTheRestore() {
    for (String member : List.of("0", "1", "2")) {
      waitFor(openProducer(member).send(List.of(getClockMillis(), 1L, 1L)));
    }
    long resendMillis = getClockMillis();
    simulation.runUntil(
        () -> cluster.getMetadata().getClosure(0).region().getMinTime() > resendMillis, TIMEOUT);

    assertSealsAutomatically(openProducer("new"));
  }

  @Test
  void idleNewNameSealsIfItOpensADayAfterTheRestore() {
    waitFor(openProducer("0").flush());
    simulation.getNodes().forEach(node -> node.setClockSkew(Duration.ofHours(25)));

    assertSealsAutomatically(openProducer("new"));
    assertThat(getAwaitedProducers()).doesNotContain("events/new");
  }

  private List<String> getAwaitedProducers() {
    return waitFor(client.getAdminClient().getArchiveStatus(TIMEOUT)).restore().awaitedProducers();
  }

  private void assertSealsAutomatically(Producer producer) {
    long startMillis = getClockMillis();
    simulation.runFor(IDLE_TIME);
    assertThat(producer.getSealedRegion().getMinTime()).isGreaterThan(startMillis);
  }

  private void startOnEmptyDisks(boolean restores) {
    cluster.setArchive(
        new ArchiveConfiguration(store, ArchiveConfiguration.DEFAULT_PERIOD, 2, restores));
    cluster.restartOnEmptyDisks();
    client = cluster.connect(simulation.addClient());
  }

  private Producer openProducer(String name) {
    return waitFor(
        client.openProducer(
            ProducerOptions.of("events", name)
                .withAutoSeal(ProducerOptions.AutoSeal.WALL_CLOCK, Duration.ofSeconds(1))));
  }

  private long getClockMillis() {
    return Simulation.START_WALL_CLOCK_MILLIS + simulation.getElapsedNanos() / 1_000_000;
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
