package io.sealflow.operators.expression;

import java.util.Arrays;

/** Evaluates {@code LIKE} on code points, in O(n log n) time for any text and pattern. */
final class LikeMatcher {
  /**
   * Backtracking is faster for ordinary patterns, and takes the product of both lengths at worst.
   */
  private static final long MAX_BACKTRACKING_STEPS_PER_CHARACTER = 16;

  private LikeMatcher() {}

  /** Backtracks only to the last {@code %}, and leaves costly cases to {@link #matchesSegments}. */
  static boolean matchesPattern(String text, String pattern) {
    long remainingSteps = MAX_BACKTRACKING_STEPS_PER_CHARACTER * text.length();
    int textIndex = 0;
    int patternIndex = 0;
    int retryPatternIndex = -1;
    int retryTextIndex = 0;
    while (textIndex < text.length()) {
      int expected = patternIndex < pattern.length() ? pattern.codePointAt(patternIndex) : -1;
      if (expected == '%') {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
      } else if (expected == '_' || expected == text.codePointAt(textIndex)) {
        textIndex = text.offsetByCodePoints(textIndex, 1);
        patternIndex += Character.charCount(expected);
      } else if (retryPatternIndex >= 0) {
        remainingSteps -= textIndex - retryTextIndex;
        if (remainingSteps < 0) {
          return matchesSegments(text, pattern);
        }
        retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
        textIndex = retryTextIndex;
        patternIndex = retryPatternIndex;
      } else {
        return false;
      }
    }
    return pattern.substring(patternIndex).chars().allMatch(character -> character == '%');
  }

  /**
   * Matches the segments between the {@code %} of {@code pattern}, which has at least one: the
   * first at the start of {@code text}, the last at its end, and each other as early as possible.
   */
  static boolean matchesSegments(String text, String pattern) {
    int[] codePoints = text.codePoints().toArray();
    int[][] segments =
        Arrays.stream(pattern.split("%+", -1))
            .map(segment -> segment.codePoints().toArray())
            .toArray(int[][]::new);
    int[] suffix = segments[segments.length - 1];
    int fromIndex = segments[0].length;
    int toIndex = codePoints.length - suffix.length;
    if (fromIndex > toIndex
        || !WildcardSearch.matchesAt(codePoints, 0, segments[0])
        || !WildcardSearch.matchesAt(codePoints, toIndex, suffix)) {
      return false;
    }
    for (int index = 1; index < segments.length - 1; index++) {
      int matchIndex = WildcardSearch.findIndex(codePoints, fromIndex, toIndex, segments[index]);
      if (matchIndex < 0) {
        return false;
      }
      fromIndex = matchIndex + segments[index].length;
    }
    return true;
  }
}
