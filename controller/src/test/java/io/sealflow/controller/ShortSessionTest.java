package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static io.sealflow.simulator.Simulation.START_WALL_CLOCK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.metadata.ProducerRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overlapping sessions under new names delay windows by at most the session timeout and 2 s. */
class ShortSessionTest {
  private static final long SESSION_TIMEOUT_MILLIS = 5_000;
  private static final int TICK_MILLIS = 20;

  /** What a session does between its event and its close. */
  enum Ending {
    NO_SEAL,
    SEAL_NOW,
    SEAL_ALL,
    MIXED
  }

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @ParameterizedTest
  @CsvSource({
    "4000, NO_SEAL, false",
    "700, MIXED, false",
    "20, NO_SEAL, false",
    "20, SEAL_ALL, false",
    "100, SEAL_NOW, false",
    "100, NO_SEAL, true"
  })
  void theLagStaysBounded(int intervalMillis, Ending ending, boolean losesLeader) {
    cluster.deploy(2, SESSION_TIMEOUT_MILLIS);
    List<Producer> steady = List.of(cluster.openProducer("0"), cluster.openProducer("1"));
    SealflowClient client = cluster.connect(cluster.simulation.addClient());
    List<CompletableFuture<?>> sessions = new ArrayList<>();
    long maxLagMillis = 0;
    for (int millis = 0; millis < 32_000; millis += TICK_MILLIS) {
      if (millis % 200 == 0) {
        steady.forEach(producer -> producer.seal(getNowMillis()));
      }
      if (millis >= 1000 && millis % intervalMillis == 0) {
        sessions.add(runSession(client, sessions.size(), ending));
      }
      if (losesLeader && millis == 8_000) {
        cluster.simulation.getNode(cluster.consensus.getLeaderId()).crash();
      }
      cluster.simulation.runFor(Duration.ofMillis(TICK_MILLIS));
      if (millis >= 1000) {
        maxLagMillis =
            Math.max(maxLagMillis, getNowMillis() - cluster.getClosedRegion().getMinTime());
      }
    }

    assertThat(maxLagMillis).isBetween(0L, SESSION_TIMEOUT_MILLIS + 2000);
    sessions.forEach(cluster::waitFor);
    assertThat(cluster.getMetadata().getProducers(0))
        .filteredOn(ProducerRecord::isMember)
        .hasSizeLessThan(1400);
  }

  @Test
  void producersThatStartTogetherKeepTheClosedRegionAsTheirFloor() {
    cluster.deploy(0, SESSION_TIMEOUT_MILLIS);
    Producer first = cluster.openProducer("first");
    cluster.openProducer("second");
    cluster.waitFor(first.seal(1000));
    cluster.runForSeconds(1);

    assertThat(cluster.waitFor(cluster.openProducer("third").send(List.of(1L, 5L)))).isZero();
  }

  @Test
  void aProducerWithoutATimeoutMayFillEveryOpenWindow() {
    cluster.deploy(1, SESSION_TIMEOUT_MILLIS);
    Producer steady = cluster.openProducer("0");
    cluster.openProducer("short");
    cluster.waitFor(steady.seal(1000));
    cluster.runForSeconds(1);
    Producer joined =
        cluster.waitFor(
            cluster
                .connect(cluster.simulation.addClient())
                .openProducer(ProducerOptions.of(SOURCE, "import").withoutSessionTimeout()));

    assertThat(cluster.waitFor(joined.send(List.of(1L, 5L)))).isZero();
    assertThat(cluster.openProducer("later").getSealedRegion().isEmpty()).isTrue();
  }

  private CompletableFuture<?> runSession(SealflowClient client, int index, Ending ending) {
    return client
        .openProducer(ProducerOptions.of(SOURCE, "job-" + index))
        .thenCompose(
            producer ->
                producer
                    .send(List.of(1L, getNowMillis()))
                    .thenCompose(
                        _ ->
                            switch (ending == Ending.MIXED ? Ending.values()[index % 3] : ending) {
                              case SEAL_NOW -> producer.seal(getNowMillis());
                              case SEAL_ALL -> producer.sealAll();
                              default -> producer.flush();
                            })
                    .thenRun(producer::abort));
  }

  private long getNowMillis() {
    return START_WALL_CLOCK_MILLIS + cluster.simulation.getElapsedNanos() / 1_000_000;
  }
}
