package io.sealflow.node;

import static io.sealflow.node.CopyPipeline.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers whose appends take longer than the timeouts of replicas and requests. */
class SlowProducerLinkTest {
  private final Simulation simulation = new Simulation(1);

  @ParameterizedTest
  @CsvSource({"3, 30000", "3, 100000", "6, 30000"})
  void slowAppendsAreNotSentRepeatedly(int dataNodeCount, long bytesPerSecond) {
    int eventCount = 200_000;
    CopyPipeline pipeline = new CopyPipeline(simulation, dataNodeCount);
    SimulatedClient process = addSlowClient(bytesPerSecond);
    Producer producer = pipeline.waitFor(pipeline.connect(process).openProducer(PRODUCER));
    Map<Long, Integer> copyCounts = new TreeMap<>();
    simulation
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender == process.getAddress()
                  && message instanceof LogMessages.Appends appends) {
                for (LogMessages.Append append : appends.appends()) {
                  LongStream.range(0, append.entries().size())
                      .forEach(
                          index -> copyCounts.merge(append.firstOffset() + index, 1, Integer::sum));
                }
              }
              return true;
            });

    pipeline.produceRecords(producer, eventCount);

    assertThat(producer.getLastSavedSequence()).isEqualTo(eventCount - 1);
    assertThat(copyCounts.values()).containsOnly(3);
  }

  @Test
  void requestDoesNotTimeOutWhileEarlierOnesAreAcknowledged() {
    CopyPipeline pipeline = new CopyPipeline(simulation, 3);
    SimulatedClient process = addSlowClient(40_000);
    Producer producer =
        pipeline.waitFor(
            pipeline.connect(process).openProducer(PRODUCER.withTimeout(Duration.ofSeconds(5))));
    for (int count = 0; count < 100; count++) {
      var _ = pipeline.sendEvents(producer, 1000);
      simulation.runFor(Duration.ofMillis(20));
    }

    pipeline.waitFor(producer.flush());
    assertThat(producer.getLastSavedSequence()).isEqualTo(99_999);

    simulation.getNetwork().isolate(process.getAddress());
    CompletableFuture<?> result = pipeline.sendEvents(producer, 1);
    simulation.runUntil(result::isDone, Duration.ofSeconds(6));
    assertThatThrownBy(result::join).hasMessageContaining("OUTCOME_UNKNOWN");
  }

  private SimulatedClient addSlowClient(long bytesPerSecond) {
    SimulatedClient process = simulation.addClient();
    simulation
        .getNodes()
        .forEach(
            node ->
                simulation
                    .getNetwork()
                    .setBandwidth(process.getAddress(), node.getAddress(), bytesPerSecond));
    return process;
  }
}
