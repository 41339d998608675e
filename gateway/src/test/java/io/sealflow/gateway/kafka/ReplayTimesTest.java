package io.sealflow.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayTimesTest {
  private static final int ROW_COUNT = 50_000;
  private static final int MAX_DELAY_MILLIS = 5000;

  @Test
  void rowsAfterTheCommittedOffsetLimitOnlyLaterSeals() {
    ReplayTimes times = new ReplayTimes(0, 0);
    times.setCommittedOffset(10);
    times.addTime(8, 500);
    times.addTime(12, 100);

    assertThat(LongStream.of(8, 9, 10, 11, 12, 13).map(times::getMaxSealTime))
        .containsExactly(500L, Long.MAX_VALUE, Long.MAX_VALUE, 100L, 100L, Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void sealFollowsTheEarliestRemainingTime(int offsetStep) {
    Random random = new Random(offsetStep);
    ReplayTimes times = new ReplayTimes(0, 0);
    long[] rowTimes = new long[ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
      // A time below the seal is late in any case, and must not hold it back.
      rowTimes[row] = row % 100 == 0 ? -1 : row - random.nextInt(MAX_DELAY_MILLIS);
      times.addTime((long) offsetStep * row, rowTimes[row]);
    }

    long minTime = Long.MAX_VALUE;
    assertThat(times.getMaxSealTime(offsetStep * (ROW_COUNT - 1L) + 1)).isEqualTo(minTime);
    for (int row = ROW_COUNT - 1; row > 0; row--) {
      minTime = rowTimes[row] < 0 ? minTime : Math.min(minTime, rowTimes[row]);
      assertThat(times.getMaxSealTime((long) offsetStep * row))
          .isBetween(Math.max(0, row - 3L * MAX_DELAY_MILLIS), minTime);
    }
  }
}
