package io.sealflow.operators.custom;

import io.sealflow.api.Codec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Codes for the first short strings that a component stores. Strings in state mostly come from a
 * small set. A code needs no second cache miss, and the garbage collector does not scan it.
 */
final class StringPool {
  static final int CODE_BITS = 10;
  static final int NO_CODE = 0;
  private static final int MAX_STRING_LENGTH = 64;

  /** The string with code n is at index n - 1. */
  private final List<String> strings = new ArrayList<>();

  private final Map<String, Integer> codes = new HashMap<>();

  /** Returns {@link #NO_CODE} if the string is too long, or new while the pool is full. */
  int getOrAddCode(String string) {
    if (string.length() > MAX_STRING_LENGTH) {
      return NO_CODE;
    }
    Integer code = codes.get(string);
    if (code != null) {
      return code;
    }
    return strings.size() + 1 < 1 << CODE_BITS ? addString(string) : NO_CODE;
  }

  String getString(int code) {
    return strings.get(code - 1);
  }

  void writeSnapshot(DataOutput output) throws IOException {
    output.writeInt(strings.size());
    for (String string : strings) {
      Codec.STRING.write(string, output);
    }
  }

  void readSnapshot(DataInput input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      addString(Codec.STRING.read(input));
    }
  }

  private int addString(String string) {
    strings.add(string);
    codes.put(string, strings.size());
    return strings.size();
  }
}
