package io.sealflow.protocol.batch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers distinct strings in the order of their first occurrence. */
final class StringDictionary {
  private final Map<String, Integer> indexes;
  private final List<String> strings;

  StringDictionary() {
    this(8);
  }

  StringDictionary(int expectedSize) {
    indexes = new HashMap<>(2 * expectedSize);
    strings = new ArrayList<>(expectedSize);
  }

  int getOrAddIndex(String value) {
    Integer index = indexes.get(value);
    if (index == null) {
      index = strings.size();
      indexes.put(value, index);
      strings.add(value);
    }
    return index;
  }

  int size() {
    return strings.size();
  }

  /** Adds {@code value} without a search, so that it may occur twice. */
  int append(String value) {
    strings.add(value);
    return strings.size() - 1;
  }

  /** Returns the strings by index; never empty, so that the index 0 of a null is valid. */
  String[] toArray() {
    return strings.isEmpty() ? new String[] {""} : strings.toArray(String[]::new);
  }
}
