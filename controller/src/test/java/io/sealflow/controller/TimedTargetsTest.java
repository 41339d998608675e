package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sealflow.controller.agent.TimedTargets;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimedTargetsTest {
  @Test
  void delaysFromASecondToHoursKeepTheirRelativePrecision() {
    TimedTargets<Long> targets = new TimedTargets<>();
    long endMillis = TimeUnit.HOURS.toMillis(3);
    for (long millis = 0; millis <= endMillis; millis += 100) {
      targets.addTarget(millis, TimeUnit.MILLISECONDS.toNanos(millis));
    }

    for (long delayMillis = 2000; delayMillis < endMillis; delayMillis *= 2) {
      long position = endMillis - delayMillis;
      assertThat(
              targets.getDelayMillis(
                  target -> target <= position, TimeUnit.MILLISECONDS.toNanos(endMillis)))
          .isCloseTo(delayMillis, withinPercentage(10));
    }
  }
}
