package io.sealflow.operators.expression;

/**
 * Finds a part in linear time. {@link String#indexOf(String, int)} takes the product of both
 * lengths at worst, which for two strings of one event is minutes.
 */
final class StringSearch {
  /** Up to this length of a part, the product is small, and {@code indexOf} is faster. */
  static final int MAX_SHORT_LENGTH = 64;

  private final String part;

  /** By prefix of {@link #part}, its longest proper border (Knuth, Morris and Pratt). */
  private final int[] borderLengths;

  StringSearch(String part) {
    this.part = part;
    borderLengths = new int[part.length() > MAX_SHORT_LENGTH ? part.length() : 0];
    for (int index = 1; index < borderLengths.length; index++) {
      borderLengths[index] = extendMatch(borderLengths[index - 1], part.charAt(index));
    }
  }

  /** Returns the first index of the part in {@code text} from {@code fromIndex} on, or -1. */
  int findIndex(String text, int fromIndex) {
    if (borderLengths.length == 0) {
      return text.indexOf(part, fromIndex);
    }
    int matchLength = 0;
    for (int index = fromIndex; index < text.length(); index++) {
      matchLength = extendMatch(matchLength, text.charAt(index));
      if (matchLength == part.length()) {
        return index + 1 - matchLength;
      }
    }
    return -1;
  }

  private int extendMatch(int matchLength, char next) {
    int length = matchLength;
    while (length > 0 && part.charAt(length) != next) {
      length = borderLengths[length - 1];
    }
    return part.charAt(length) == next ? length + 1 : 0;
  }
}
