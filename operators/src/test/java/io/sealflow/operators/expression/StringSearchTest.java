package io.sealflow.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.expression.ScalarFunction;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StringSearchTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void functionsOfLongPartsEqualThoseOfTheJdk() {
    int matchCount = 0;
    for (int round = 0; round < 2000; round++) {
      String text = createText(random.nextInt(150, 400));
      int start = random.nextInt(50);
      String part =
          random.nextBoolean()
              ? text.substring(start, start + random.nextInt(60, 100))
              : createText(random.nextInt(60, 100));
      String pattern =
          createText(random.nextInt(3))
              + (random.nextBoolean() ? "%" : "")
              + part
              + "%".repeat(random.nextInt(3))
              + createText(random.nextInt(3))
              + (random.nextBoolean() ? "%" : "");
      boolean isMatch = Pattern.matches(pattern.replace("%", ".*"), text);
      matchCount += isMatch ? 1 : 0;

      assertThat(apply(ScalarFunction.STRPOS, text, part)).isEqualTo(text.indexOf(part) + 1L);
      assertThat(apply(ScalarFunction.CONTAINS, text, part)).isEqualTo(text.contains(part));
      assertThat(apply(ScalarFunction.REPLACE, text, part, "-")).isEqualTo(text.replace(part, "-"));
      assertThat(apply(ScalarFunction.SPLIT_PART, text, part, 1L))
          .isEqualTo(text.split(part, -1)[0]);
      assertThat(apply(ScalarFunction.LIKE, text, pattern)).isEqualTo(isMatch);
    }
    assertThat(matchCount).isBetween(200, 1800);
  }

  /** A quadratic search compares 10^13 characters here, and so would not end. */
  @Test
  void longPeriodicStringsAreSearchedInLinearTime() {
    String text = "0".repeat(6_000_000);
    String part = "0".repeat(3_000_000) + "1";

    assertThat(apply(ScalarFunction.LIKE, text, "%" + part + "%")).isEqualTo(false);
    assertThat(apply(ScalarFunction.CONTAINS, text, part)).isEqualTo(false);
    assertThat(apply(ScalarFunction.STRPOS, text + "1", part)).isEqualTo(3_000_001L);
    assertThat(text.equals(apply(ScalarFunction.REPLACE, text, part, ""))).isTrue();
  }

  private String createText(int length) {
    return IntStream.range(0, length)
        .mapToObj(_ -> random.nextInt(40) == 0 ? "b" : "a")
        .collect(Collectors.joining());
  }

  private static Object apply(ScalarFunction function, Object... arguments) {
    return StringFunctions.getFunction(function).apply(arguments);
  }
}
