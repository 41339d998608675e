package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ProducerOptions.AutoSeal;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventTimeSealTest {
  private static final long FUTURE_MILLIS = Simulation.START_WALL_CLOCK_MILLIS + 60_000;

  private final LogCluster cluster = new LogCluster(3, 3);
  private final SimulatedClient process = cluster.simulation.addClient();
  private final Producer producer =
      openProducer(
          ProducerOptions.of(LogCluster.SOURCE, "first")
              .withAutoSeal(AutoSeal.EVENT_TIME, Duration.ofSeconds(1)));

  @Test
  void futureTimesBeforeAPauseOfADelayedFeedNeverCount() {
    for (int round = 0; round < 20; round++) {
      cluster.await(producer.send(List.of(0, 5000, 1)));
      for (int burst = 0; burst < 2; burst++) {
        for (int index = 0; index < 50; index++) {
          producer.send(List.of(1, getClockMillis() + 1000 + 40 * index, 1));
        }
        cluster.runFor(4000);
      }
      assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(4000));
    }
  }

  @Test
  void sourceWhoseClockIsAheadSealsBehindTheTimesThatTheClockHasPassed() {
    for (int index = 0; index < 200; index++) {
      cluster.await(producer.send(List.of(index, getClockMillis() + 5000, 1)));
      cluster.runFor(100);
      long sealedTime = producer.getSealedRegion().getMinTime();
      assertThat(sealedTime)
          .isBetween(index < 80 ? SealMap.OPEN : getClockMillis() - 1600, getClockMillis() - 1000);
    }
  }

  @Test
  void delayedFeedBetweenFutureTimesIsNeverLate() {
    for (int index = 0; index < 200; index++) {
      long time = index % 10 == 0 ? 5000 : getClockMillis() + 1000;
      cluster.await(producer.send(List.of(index, time, 1)));
      cluster.runFor(100);
    }
    assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(4000));
  }

  @Test
  void futureTimeWithinABacklogNeverCounts() {
    producer.send(List.of(0, FUTURE_MILLIS, 1));
    producer.send(List.of(1, 5000, 1));
    cluster.runFor(120_000);
    assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(4000));
  }

  @Test
  void outliersInThePastMakeNoSuccessorLate() {
    for (int index = 0; index < 40; index++) {
      long time = 5000 + 100 * index + (index % 10 >= 7 ? 300_000 : 0);
      cluster.await(producer.send(List.of(index, time, 1)));
      cluster.runFor(200);
    }
    cluster.await(producer.send(List.of(0, 9000, 1)));
    cluster.runFor(60_000);
    cluster.await(producer.flushAutoSeal());
    assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(8000));
  }

  @Test
  void jumpCountsSoonIfMostEventsFollowIt() {
    cluster.await(producer.send(List.of(0, 5000, 1)));
    cluster.runFor(200);
    for (int index = 1; index <= 99; index++) {
      producer.send(List.of(index, index % 10 == 0 ? 5000 : 300_000, 1));
    }
    cluster.runFor(1000);
    assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(299_000));
  }

  @Test
  void flushAutoSealDoesNotDependOnTheTimer() {
    for (int time = 2000; time <= 20_000; time += 1000) {
      producer.send(List.of(0, time, 1));
      cluster.await(producer.flushAutoSeal());
      assertThat(producer.getSealedRegion()).isEqualTo(SealMap.ofAllKeys(time - 1000));
    }
  }

  private Producer openProducer(ProducerOptions options) {
    return cluster.openProducer(process, options);
  }

  private long getClockMillis() {
    return process.getLoop().getWallClockMillis();
  }
}
