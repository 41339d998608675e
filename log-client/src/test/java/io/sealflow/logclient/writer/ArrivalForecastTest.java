package io.sealflow.logclient.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.writer.ArrivalForecast.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ArrivalForecastTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long PERIOD_NANOS = 10 * MILLISECOND;
  private static final long MAX_DELAY_NANOS = 3 * MILLISECOND;
  private static final int TRAINING_PERIOD_COUNT = 10;

  private final ArrivalForecast forecast = new ArrivalForecast(MAX_DELAY_NANOS);

  @Test
  void singleSenderIsNeverDelayed() {
    List<Sender> senders = createSenders(1);
    for (int period = 0; period < 100; period++) {
      assertThat(runPeriod(senders, period, 0)).containsExactly(0L);
    }
  }

  @Test
  void groupClosesWithItsLastPeriodicSender() {
    List<Sender> senders = createSenders(3);
    trainForecast(senders, MILLISECOND);

    assertThat(runPeriod(senders, TRAINING_PERIOD_COUNT, MILLISECOND))
        .containsExactly(MAX_DELAY_NANOS, MAX_DELAY_NANOS - MILLISECOND, 0L);
  }

  @Test
  void distantSenderIsNotAwaited() {
    List<Sender> senders = createSenders(2);
    trainForecast(senders, PERIOD_NANOS / 2);

    assertThat(runPeriod(senders, TRAINING_PERIOD_COUNT, PERIOD_NANOS / 2)).containsOnly(0L);
  }

  @Test
  void stoppedSenderDelaysOneGroup() {
    List<Sender> senders = createSenders(2);
    trainForecast(senders, MILLISECOND);
    List<Sender> remaining = senders.subList(0, 1);

    assertThat(runPeriod(remaining, TRAINING_PERIOD_COUNT, 0)).containsExactly(MAX_DELAY_NANOS);
    assertThat(runPeriod(remaining, TRAINING_PERIOD_COUNT + 1, 0)).containsExactly(0L);
  }

  private static List<Sender> createSenders(int senderCount) {
    return Stream.generate(Sender::new).limit(senderCount).toList();
  }

  private void trainForecast(List<Sender> senders, long gapNanos) {
    for (int period = 0; period < TRAINING_PERIOD_COUNT; period++) {
      runPeriod(senders, period, gapNanos);
    }
  }

  /** Returns the delay after each arrival. The arrivals are {@code gapNanos} apart. */
  private List<Long> runPeriod(List<Sender> senders, int period, long gapNanos) {
    List<Long> delays = new ArrayList<>();
    for (Sender sender : senders) {
      long nowNanos = period * PERIOD_NANOS + delays.size() * gapNanos;
      forecast.addArrival(sender, nowNanos);
      delays.add(forecast.getDelayNanos(nowNanos));
      if (delays.get(delays.size() - 1) == 0) {
        forecast.closeGroup();
      }
    }
    forecast.closeGroup();
    return delays;
  }
}
