package io.sealflow.protocol.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Gives equal values one representation, so that keys can be compared by their bits and bytes. */
public final class CanonicalValues {
  private CanonicalValues() {}

  /** Returns {@code value} as a column holds it: -0.0 is 0.0, and there is one NaN. */
  public static long encodeFloat(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  /**
   * Returns whether UTF-8 cannot represent {@code text}; encoding it would give a question mark.
   */
  public static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return !UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }
}
