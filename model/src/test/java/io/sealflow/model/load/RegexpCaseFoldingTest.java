package io.sealflow.model.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Pattern;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexpCaseFoldingTest {
  private static final List<String> ATOMS =
      List.of(
          "V",
          "v",
          "W",
          "1",
          "[Vv]",
          "[vV]",
          "[V]",
          "[V|]",
          "[^V]",
          "[Ww]",
          "(?i:v)",
          "\\x56",
          "\\|",
          "\\QV|\\E",
          "V{2}",
          "[Vv]{2}",
          "1*",
          "[V-W]",
          "É",
          "[Éé]");

  private final Random random = new Random(1);

  @Test
  void randomAlternativesMatchAsInTheJdk() {
    for (int patternIndex = 0; patternIndex < 20_000; patternIndex++) {
      String pattern = drawAlternatives(2);
      Pattern actual = Pattern.compile(RegexpCaseFolding.separateAlternatives(pattern));
      var expected = java.util.regex.Pattern.compile(pattern);
      for (int textIndex = 0; textIndex < 20; textIndex++) {
        String text = drawText();
        assertThat(actual.matches(text))
            .as("%s matches %s", pattern, text)
            .isEqualTo(expected.matcher(text).matches());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"visa|Visa", "[Vv]isa|[Mm]astercard|venmo", "(?i)Visa|V1", "[A-Za-z]+|V", "V[Vv]"})
  void patternThatCannotBeMergedWronglyIsUnchanged(String pattern) {
    assertThat(RegexpCaseFolding.separateAlternatives(pattern)).isEqualTo(pattern);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?i:a)[\\x{80}-\\x{FFFF}]",
        "(?i)a(?-i:[\\x{80}-\\x{FFFF}])",
        "((?i)a)[\\x{1C80}]",
        "(?i)[\\x00-\\x{10FFFF}]",
        "(?i)[\\p{L}-’ ][\\w-→][[:alpha:]-→]",
        "(?i)[^a-z]\\p{Cyrillic}\\pL\\W"
      })
  void acceptedPatternCompiles(String pattern) {
    assertThat(RegexpCaseFolding.foldsUnfoldableLetter(pattern)).isFalse();
    assertThat(Pattern.compile(pattern).matches("")).isFalse();
  }

  @Test
  void scanEndsOnAnyText() {
    for (int index = 0; index < 20_000; index++) {
      String text = drawCharacters("[]()?i-^\\\\QEx{}:1|", 12);
      assertThat(new RegexpScan(text).getAtoms()).hasSizeLessThanOrEqualTo(text.length());
    }
  }

  private String drawAlternatives(int depth) {
    return IntStream.range(0, 2 + random.nextInt(2))
        .mapToObj(_ -> drawSequence(depth))
        .collect(joining("|"));
  }

  private String drawSequence(int depth) {
    return IntStream.range(0, 1 + random.nextInt(2))
        .mapToObj(
            _ ->
                depth > 0 && random.nextInt(6) == 0
                    ? (random.nextBoolean() ? "(" : "(?:") + drawAlternatives(depth - 1) + ")"
                    : ATOMS.get(random.nextInt(ATOMS.size())))
        .collect(joining());
  }

  private String drawText() {
    return drawCharacters("VVvvWw1|Éé", 3);
  }

  private String drawCharacters(String alphabet, int maxLength) {
    return random
        .ints(1 + random.nextInt(maxLength), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(joining());
  }
}
