package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.time.TimeMapping;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeMappingOrderTest {
  @Test
  void agreesWithTheValuesOfRandomMappings() {
    Random random = new Random(1);
    int orderedCount = 0;
    for (int index = 0; index < 100_000; index++) {
      TimeMapping first = createMapping(random);
      TimeMapping second = createMapping(random);
      if (!first.equals(second) && TimeMappingOrder.isAtMost(first, second)) {
        orderedCount++;
        assertThat(
                LongStream.range(-60, 60).allMatch(time -> first.apply(time) <= second.apply(time)))
            .as("%s <= %s", first, second)
            .isTrue();
      }
    }
    assertThat(orderedCount).isGreaterThan(1000);
  }

  private static TimeMapping createMapping(Random random) {
    TimeMapping mapping = TimeMapping.IDENTITY;
    for (int count = random.nextInt(5); count > 0; count--) {
      int shift = random.nextInt(-2, 3);
      mapping =
          mapping
              .appendShift(shift)
              .append(new TimeMapping.Rounding(random.nextInt(1, 7), random.nextInt(4) == 0))
              .appendShift(random.nextInt(4) == 0 ? 0 : -shift);
    }
    return mapping;
  }
}
