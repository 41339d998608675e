package io.sealflow.operators;

import static io.sealflow.operators.Fixtures.createHarness;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sealflow.operators.testing.ComponentHarness;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Variances, sketches, {@code arg_min} and {@code arg_max}, against known values. */
class StatisticsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          var_pop(amount);                           2 4 4 4 5 5 7 9; 4.0
          stddev_pop(amount);                        2 4 4 4 5 5 7 9; 2.0
          variance(amount);                          1 2 4; 2.3333333333333335
          var_samp(amount);                          1; null
          var_pop(amount);                           9223372036854775807 9223372036854775805; 1.0
          var_pop(amount);                           -9223372036854775808 -9223372036854775808 0 0; 2.1267647932558654E37
          var_samp(amount + 1e15);                   4 7 13 16; 30.0
          var_pop(CAST(amount AS decimal(18, 2)) * 0.01); 1 3; 1.0E-4
          arg_max(amount, amount % 10);              19 29 35; 29
          min_by(amount, amount % 10);               41 21 9; 21
          arg_max(amount, NULLIF(amount, 3));        1 2 3; 2
          approx_percentile(amount, 0.5);            4 1 3 2; 2
          approx_percentile(amount, 0);              -12350 7; -12400
          approx_percentile(amount, 1);              9223372036854775807; 9220000000000000000
          approx_percentile(amount / 1000.0, 1);     1005; 1.01
          approx_percentile(amount * 1e308 * 1.6, 1); 1; 1.7976931348623157E308
          approx_percentile(CAST(amount AS decimal(18, 0)), 1); 999999999999999999; 999999999999999999
          approx_count_distinct(amount);             5 0 5 -1; 3
          approx_count_distinct(ratio);              1; 0
          """)
  void resultIsEqualInBothOrders(String function, String amounts, String expected) {
    List<Long> values = Arrays.stream(amounts.split(" ")).map(Long::valueOf).toList();

    assertThat(String.valueOf(computeResult(function, values))).isEqualTo(expected);
    assertThat(String.valueOf(computeResult(function, values.reversed()))).isEqualTo(expected);
  }

  @Test
  void rankIsComputedWithoutRoundingError() {
    assertThat(
            computeResult(
                "approx_percentile(amount, 0.07)", LongStream.rangeClosed(1, 100).boxed().toList()))
        .isEqualTo(7L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"amount", "amount * 4096", "'card-' || CAST(amount AS string)", "amount / 3.0"})
  void distinctCountIsExactBelowTheSketchSizeAndThenCloseAndMonotone(String argument) {
    ComponentHarness harness =
        createAggregate("emit: running, ", "approx_count_distinct(" + argument + ")");
    LongStream.range(0, 100_000)
        .forEach(amount -> harness.sendRecord("input", Map.of("amount", amount)));
    List<Long> estimates =
        harness.getOutput("output").stream().map(row -> (Long) row.get("result")).toList();

    assertThat(estimates).hasSize(100_000).isSorted();
    for (int count = 1; count <= estimates.size(); count++) {
      assertThat(estimates.get(count - 1)).isCloseTo(count, withinPercentage(count < 4096 ? 0 : 5));
    }
  }

  @Test
  void floatIsRoundedAsItsShortestText() {
    Random random = new Random(1);
    ComponentHarness harness =
        createHarness(
            "{type: aggregate, input: events, by: [key], compute: {value: max(ratio), result: 'approx_percentile(ratio, 1)'}}");
    for (long key = 0; key < 30_000; key++) {
      int digits = key % 3 == 0 ? random.nextInt(9990, 10_010) : random.nextInt(1000, 100_000);
      harness.sendRecord(
          "input",
          Map.of("key", key, "ratio", Double.valueOf(digits + "e" + random.nextInt(-21, 14))));
    }

    assertThat(harness.closePartitions().getOutput("output"))
        .hasSize(30_000)
        .allSatisfy(
            row ->
                assertThat(row.get("result"))
                    .isEqualTo(
                        BigDecimal.valueOf((Double) row.get("value"))
                            .round(new MathContext(3))
                            .doubleValue()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          approx_percentile(amount, 95);        a literal from 0 to 1
          approx_percentile(amount, ratio);     a literal from 0 to 1
          approx_percentile(amount, 0.1234567); at most 6 decimal places
          approx_percentile(name, 0.5);         approx_percentile()
          stddev(name);                         stddev()
          arg_max(amount);                      must be 2, but is 1
          median(amount);                       approx_percentile(x, 0.5)
          """)
  void invalidCallNamesItsRemedy(String function, String message) {
    assertThatThrownBy(() -> createAggregate("", function)).hasMessageContaining(message);
  }

  private static Object computeResult(String function, List<Long> amounts) {
    ComponentHarness harness = createAggregate("", function);
    amounts.forEach(amount -> harness.sendRecord("input", Map.of("amount", amount)));
    return harness.closePartitions().getOutput("output").getFirst().get("result");
  }

  private static ComponentHarness createAggregate(String settings, String function) {
    return createHarness(
        "{type: aggregate, input: events, by: [key], %scompute: {result: \"%s\"}}"
            .formatted(settings, function));
  }
}
