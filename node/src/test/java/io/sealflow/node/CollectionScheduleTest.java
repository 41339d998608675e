package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CollectionScheduleTest {
  private final CollectionSchedule schedule = new CollectionSchedule(new SplittableRandom(1), 0);
  private long nowNanos;

  @Test
  void collectsASmallHeapEveryFewMinutesAtVaryingTimes() {
    List<Long> intervals = LongStream.range(0, 20).mapToObj(_ -> countSecondsUntilDue(50)).toList();

    assertThat(intervals).allSatisfy(seconds -> assertThat(seconds).isBetween(240L, 336L));
    assertThat(intervals.stream().distinct().count()).isGreaterThan(10);
  }

  @Test
  void collectsALargeHeapRarely() {
    assertThat(countSecondsUntilDue(2048)).isBetween(16 * 240L, 16 * 336L);
  }

  private long countSecondsUntilDue(long usedMebibytes) {
    long seconds = 0;
    for (; !schedule.isCollectionDue(usedMebibytes << 20, nowNanos); seconds++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
    }
    schedule.recordCollection(nowNanos);
    return seconds;
  }
}
