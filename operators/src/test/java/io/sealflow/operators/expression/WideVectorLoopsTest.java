package io.sealflow.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideVectorLoopsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 65, 4096, 4097, 10_000})
  void bothLoopsFindTheRowsOutsideARange(int rowCount) {
    SplittableRandom random = new SplittableRandom(rowCount);
    long[] values = random.longs(rowCount + 5).map(value -> value >> random.nextInt(64)).toArray();
    for (int round = 0; round < 20; round++) {
      long first = values[random.nextInt(values.length)];
      long second = values[random.nextInt(values.length)];
      long min = Math.min(first, second);
      long max = Math.max(first, second);
      int[] expected =
          IntStream.range(0, rowCount)
              .filter(row -> values[row] < min || values[row] > max)
              .toArray();

      long[] bits = Bitmaps.findRowsOutside(values, min, max, rowCount, round % 2 == 0);

      assertThat(Bitmaps.toIndexes(bits, rowCount)).isEqualTo(expected);
    }
  }
}
