package io.sealflow.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueRangeTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 1000})
  void bothLoopsFindTheExtremesOfAPrefix(int count) {
    long[] values = new SplittableRandom(count).longs(2L * count).toArray();
    LongSummaryStatistics prefix = LongStream.of(values).limit(count).summaryStatistics();

    assertThat(ValueRange.reduceValues(values, count))
        .isEqualTo(ValueRange.scanValues(values, count))
        .isEqualTo(new ValueRange(prefix.getMin(), prefix.getMax()));
  }
}
