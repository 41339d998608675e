package io.sealflow.operators.state;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Codes for the first short strings that a component stores. Strings in state mostly come from a
 * small set. A code needs no second cache miss, and the garbage collector does not scan it.
 */
public final class StringPool {
  public static final int NO_CODE = 0;
  static final int CODE_BITS = 10;
  private static final int MAX_STRING_LENGTH = 64;

  /** The string with code n is at index n - 1. */
  private final List<String> strings = new ArrayList<>();

  private final Map<String, Integer> codes = new HashMap<>();

  /**
   * Returns {@link #NO_CODE} if the string is too long, new while the pool is full, or not
   * encodable in UTF-8, in which snapshots store the pool.
   */
  public int getOrAddCode(String string) {
    if (string.length() > MAX_STRING_LENGTH) {
      return NO_CODE;
    }
    Integer code = codes.get(string);
    if (code != null) {
      return code;
    }
    if (strings.size() + 1 == 1 << CODE_BITS
        || !StandardCharsets.UTF_8.newEncoder().canEncode(string)) {
      return NO_CODE;
    }
    strings.add(string.intern());
    codes.put(strings.getLast(), strings.size());
    return strings.size();
  }

  int size() {
    return strings.size();
  }

  public String getString(int code) {
    return strings.get(code - 1);
  }

  List<String> getStrings() {
    return List.copyOf(strings);
  }
}
