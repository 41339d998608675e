package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.topology.Source;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each producer sends one batch in each period, shortly after the previous producer. */
class GroupCommitTest {
  private static final Duration PERIOD = Duration.ofMillis(10);
  private static final int PERIOD_COUNT = 100;

  /** A simulated round trip and a sync take 2.2 ms, and the shortest wait for a group 1.5 ms. */
  private static final long MAX_UNDELAYED_NANOS = 3_000_000;

  private final LogCluster cluster =
      new LogCluster(1, 3, JournalSettings.DEFAULT, Source.NO_TIMEOUT);
  private final List<Long> acknowledgementNanos = new ArrayList<>();

  @Test
  void periodicProducersOfSeveralClientsShareOneSync() {
    List<Producer> producers = openProducers(4, this::connectClient);
    sendBatches(producers, Duration.ofMillis(1));
    long startCount = countSyncs();

    sendBatches(producers, Duration.ofMillis(1));

    assertThat(countSyncs() - startCount).isBetween(PERIOD_COUNT - 1L, PERIOD_COUNT * 3L / 2);
  }

  @Test
  void periodicBatchesOfOneClientLeaveWhenTheLastHasArrived() {
    SealflowClient client = connectClient();
    List<Producer> producers = openProducers(4, () -> client);
    sendBatches(producers, Duration.ofNanos(100_000));
    long startCount = countSyncs();

    sendBatches(producers, Duration.ofNanos(100_000));

    assertThat(countSyncs() - startCount).isBetween(PERIOD_COUNT - 1L, PERIOD_COUNT * 3L / 2);
    assertThat(getMedianNanos()).isLessThan(MAX_UNDELAYED_NANOS);
  }

  @Test
  void singlePeriodicProducerWaitsForNoOther() {
    List<Producer> producers = openProducers(1, this::connectClient);
    sendBatches(producers, Duration.ZERO);

    sendBatches(producers, Duration.ZERO);

    assertThat(getMedianNanos()).isLessThan(MAX_UNDELAYED_NANOS);
  }

  private SealflowClient connectClient() {
    return cluster.connect(cluster.simulation.addClient());
  }

  private List<Producer> openProducers(int count, Supplier<SealflowClient> clients) {
    return IntStream.range(0, count)
        .mapToObj(index -> ProducerOptions.of(LogCluster.SOURCE, "producer-" + index))
        .map(options -> cluster.await(clients.get().openProducer(options)))
        .toList();
  }

  private void sendBatches(List<Producer> producers, Duration gap) {
    acknowledgementNanos.clear();
    for (int period = 0; period < PERIOD_COUNT; period++) {
      for (Producer producer : producers) {
        long startNanos = cluster.simulation.getElapsedNanos();
        var unused =
            producer
                .sendBatch(new BatchBuilder(LogCluster.SCHEMA).addRow(List.of(1, 0, 1)).build())
                .thenRun(
                    () ->
                        acknowledgementNanos.add(
                            cluster.simulation.getElapsedNanos() - startNanos));
        cluster.simulation.runFor(gap);
      }
      cluster.simulation.runFor(PERIOD.minus(gap.multipliedBy(producers.size())));
    }
    assertThat(acknowledgementNanos).hasSizeGreaterThan((PERIOD_COUNT - 2) * producers.size());
  }

  private long countSyncs() {
    return cluster.ingestNodes.getFirst().getDisk().getSyncCount();
  }

  private long getMedianNanos() {
    return acknowledgementNanos.stream().sorted().toList().get(acknowledgementNanos.size() / 2);
  }
}
