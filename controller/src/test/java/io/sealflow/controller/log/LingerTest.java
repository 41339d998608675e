package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.protocol.log.LogMessages;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long calls wait for others. */
class LingerTest {
  private static final List<Integer> EVENT = List.of(0, 0, 1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final LogCluster cluster = new LogCluster(3, 3);
  private final Producer producer = cluster.openProducer();

  @Test
  void awaitedSendsWaitOnlyForTheirAcknowledgement() {
    long idleNanos = 0;
    for (int count = 0; count < 300; count++) {
      cluster.runFor(50);
      idleNanos += measureAwaitedSends(1);
    }

    assertThat(measureAwaitedSends(300)).isLessThan(idleNanos * 5 / 4);
  }

  /** The flush arrives before or after the event loop has taken the event. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void flushAfterEachAwaitedSendAddsNoLinger(int delayMillis) {
    long sendNanos = measureAwaitedSends(300);

    long startNanos = cluster.simulation.getElapsedNanos();
    for (int count = 0; count < 300; count++) {
      producer.send(EVENT);
      if (delayMillis > 0) {
        cluster.runFor(delayMillis);
      }
      cluster.simulation.runUntilDone(producer.flush(), TIMEOUT);
    }

    assertThat(cluster.simulation.getElapsedNanos() - startNanos).isLessThan(2 * sendNanos);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void steadyLoadSendsOneMessagePerLingerAlsoAfterAwaitedSends(int periodMillis) {
    long expectedCount = countMessagesOfSteadyLoad(periodMillis);
    measureAwaitedSends(10);
    countMessagesOfSteadyLoad(periodMillis);

    assertThat(countMessagesOfSteadyLoad(periodMillis))
        .isLessThan(expectedCount * 11 / 10)
        .isLessThan(3 * 150);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 13, 16, 20, 24})
  void steadyAppendsCarryTheCommittedOffsetAndTheLastOneIsNotified(int periodMillis) {
    long appendCount = Math.ceilDiv(1000, periodMillis);

    assertThat(countMessagesOfSteadyLoad(periodMillis)).isLessThanOrEqualTo(3 * (appendCount + 3));
    cluster.runFor(30);
    assertThat(cluster.getServedIds(LogCluster.FIRST_LOG)).hasSize((int) appendCount);
  }

  private long measureAwaitedSends(int count) {
    long startNanos = cluster.simulation.getElapsedNanos();
    for (int index = 0; index < count; index++) {
      cluster.simulation.runUntilDone(producer.send(EVENT), TIMEOUT);
    }
    return cluster.simulation.getElapsedNanos() - startNanos;
  }

  /** Sends for one second. */
  private long countMessagesOfSteadyLoad(int periodMillis) {
    long startCount = cluster.simulation.getNetwork().getMessageCount(LogMessages.Appends.class);
    for (int millis = 0; millis < 1000; millis += periodMillis) {
      producer.send(EVENT);
      cluster.runFor(periodMillis);
    }
    return cluster.simulation.getNetwork().getMessageCount(LogMessages.Appends.class) - startCount;
  }
}
