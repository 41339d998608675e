package io.sealflow.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.expression.ScalarFunction;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LikeMatcherTest {
  private static final int[] RARE_CODE_POINTS = "b\0_%漢😀".codePoints().toArray();

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {6, 200, 1000})
  void bothMatchersAgreeWithTheDefinition(int maxTextLength) {
    int matchCount = 0;
    for (int round = 0; round < 500; round++) {
      int[] codePoints =
          IntStream.range(0, random.nextInt(maxTextLength))
              .map(_ -> random.nextInt(maxTextLength) < 5 ? drawRareCodePoint() : 'a')
              .toArray();
      String text = new String(codePoints, 0, codePoints.length);
      String pattern = createPattern(codePoints);
      boolean isMatch = matchesByDefinition(codePoints, pattern);
      matchCount += isMatch ? 1 : 0;

      assertThat(LikeMatcher.matchesPattern(text, pattern)).as(pattern).isEqualTo(isMatch);
      assertThat(LikeMatcher.matchesSegments(text, pattern)).as(pattern).isEqualTo(isMatch);
    }
    assertThat(matchCount).isBetween(100, 400);
  }

  /** The indexes cover the first and last of several blocks of the convolution. */
  @ParameterizedTest
  @ValueSource(ints = {65, 128, 129, 300})
  void segmentIsFoundAtEveryIndexWithinTheRange(int length) {
    int[] segment = ("a".repeat(length - 2) + "_b").codePoints().toArray();
    for (int index = 0; index + length <= 700; index++) {
      int[] text = "a".repeat(700).codePoints().toArray();
      text[index + length - 1] = 'b';

      assertThat(WildcardSearch.findIndex(text, 0, 700, segment)).isEqualTo(index);
      assertThat(WildcardSearch.findIndex(text, index, 700, segment)).isEqualTo(index);
      assertThat(WildcardSearch.findIndex(text, index + 1, 700, segment)).isEqualTo(-1);
      assertThat(WildcardSearch.findIndex(text, 0, index + length, segment)).isEqualTo(index);
      assertThat(WildcardSearch.findIndex(text, 0, index + length - 1, segment)).isEqualTo(-1);
    }
  }

  /** Backtracking compares 10^11 characters in each of these. */
  @Test
  void longPeriodicPatternsWithWildcardsAreMatched() {
    String text = "0".repeat(700_000);

    assertThat(applyLike(text, "%" + "0".repeat(300_000) + "_1%")).isEqualTo(false);
    assertThat(applyLike(text + "10", "%" + "0_".repeat(150_000) + "1%")).isEqualTo(true);
    assertThat(applyLike(text, "%" + "_".repeat(300_000) + "1")).isEqualTo(false);
  }

  private int drawRareCodePoint() {
    return RARE_CODE_POINTS[random.nextInt(RARE_CODE_POINTS.length)];
  }

  /** Joins up to four parts of {@code text}, which may overlap and have a wrong code point. */
  private String createPattern(int[] text) {
    StringBuilder pattern = new StringBuilder();
    int segmentCount = random.nextInt(2, 5);
    int end = 0;
    for (int segment = 0; segment < segmentCount; segment++) {
      pattern.append("%".repeat(segment == 0 ? 0 : random.nextInt(1, 3)));
      int length = random.nextInt(text.length / 3 + 2);
      int start = segment == 0 ? 0 : end + random.nextInt(-1, text.length / 4 + 1);
      start = Math.max(0, segment == segmentCount - 1 ? text.length - length : start);
      end = Math.min(text.length, start + length);
      for (int index = start; index < end; index++) {
        int codePoint = random.nextInt(8) == 0 || text[index] == '%' ? '_' : text[index];
        pattern.appendCodePoint(random.nextInt(2 * text.length) == 0 ? 'b' : codePoint);
      }
    }
    return pattern.toString();
  }

  /** Tracks the lengths of all prefixes of {@code text} that a prefix of the pattern matches. */
  private static boolean matchesByDefinition(int[] text, String pattern) {
    BitSet lengths = new BitSet();
    lengths.set(0);
    for (int expected : pattern.codePoints().toArray()) {
      if (expected == '%' && !lengths.isEmpty()) {
        lengths.set(lengths.nextSetBit(0), text.length + 1);
        continue;
      }
      BitSet extended = new BitSet();
      lengths.stream()
          .filter(length -> length < text.length && (expected == '_' || expected == text[length]))
          .forEach(length -> extended.set(length + 1));
      lengths = extended;
    }
    return lengths.get(text.length);
  }

  private static Object applyLike(String text, String pattern) {
    return StringFunctions.getFunction(ScalarFunction.LIKE).apply(new Object[] {text, pattern});
  }
}
